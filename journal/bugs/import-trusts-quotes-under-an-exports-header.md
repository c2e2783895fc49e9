# `import` trusted stray quotes under an export's header

**Found by** a model testing the clients.

**How it showed.** Two ditto marks swallowed a row of a file that had that header and was no export.

**Cause.** The check was left out by the header alone.

**Fix.** It is left out only for an export.

**Test.** `TestStrayQuotesUnderAnExportsHeaderSwallowNoRow`.
