# `import` read local times as UTC though a title gave their zone

**Found by** a model testing imports.

**How it showed.** Under `Timezone: +01:00`, `All times are local` or `Zeitzone: Berlin`, points were saved at the wrong times, with exit 0.

**Cause.** A title counted only if it had one of the known spellings of a zone.

**Fix.** A title that announces a zone asks for `--tz` unless that zone is UTC, and more phrases are known. One that says UTC refuses another `--tz`.

**Test.** `TestATitleThatNamesAZoneIsHeeded`.
