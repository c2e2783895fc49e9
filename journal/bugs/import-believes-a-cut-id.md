# `import` believed a last id or time that was cut

**Found by** a model testing the clients.

**How it showed.** A download ended inside meter `8812`, and its value replaced that of meter `88`, with no note. A cut export that had been given CR LF or a byte-order mark was only noted.

**Cause.** Only a last value was doubted, and an export was known by its raw first line.

**Fix.** A last id or time with no line end is refused if it begins a longer one of the first rows, or is shorter than all, and else noted. An export must end its last row in either form.

**Test.** `TestACutLastIDOrTimeReplacesNoOtherReading`, `TestACutExportThatWasSavedOnWindowsIsRefused`.
