# One point in 2262, or with no channel, made an export unimportable

**Found by** models testing connectors.

**How it showed.** `import` stopped, and its advice left those points out.

**Cause.** It took less than the Go client stores.

**Fix.** A time with a zone may be any that can be stored, and an export may have an empty channel.

**Test.** `TestAnExportOfAnyStoredPointImports`.
