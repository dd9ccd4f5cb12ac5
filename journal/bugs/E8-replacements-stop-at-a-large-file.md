# E8: replacements stopped at the first file without room

**Found by.** A model, by reading [the fix of E8](E8-full-relays-deadlock.md). A Go test confirmed it. There is no case with real processes.

**How it showed.** With 400 kB of free disk, a blocking payload of 100 kB was not replaced, because an older one of 900 kB did not fit.

**Cause.** `ReplacePayloads` ended at the first refusal, and every call has the same order.

**Fix.** It goes on with the payloads that are smaller than the refused one.

**Cost.** A full station attempts more files in each call.

**Test.** `TestPayloadWithoutRoomBlocksNoSmallerReplacement`.
