# `import` took Zürich for UTC

**Found by** a model testing the fix for zones in titles.

**How it showed.** Under `Zeitzone: Zürich` or `Timezone: UTC (+1)`, local times were saved as UTC. `--tz Etc/UTC` was refused under `Timezone: UTC`.

**Cause.** The pattern for UTC's names ended at an ASCII word boundary, so the Z matched, whatever followed. The flag was compared by name.

**Fix.** No letter, digit or offset may follow the name. Any zone that stays at no offset is UTC.

**Test.** `TestATitleThatNamesAZoneIsHeeded`.
