# tools-9: workers without the import's `--start-at` count history twice

**Found** by the test of savepoints at dd40b911.

**Showed.** A shared import of a count of 3 gave 4, 5, 6, 7 for one new payment, if only the coordinator had `--start-at`.

**Cause.** The import only dropped the source's place. The first worker to look then went by its own settings.

**Fix.** The import looks the offsets up (`import/starts.rs`), and stores them in the plan of its made-up job. The reshaping makes them the tasks' positions. No other process reads the setting.
A subrecord was rejected, since it could not be written in the same swap. `earliest` still names no offset, or ordinary retention would fail a source that awaits its turn.

**Cost and limits.** `latest` is now the end at the time of the import, a moment earlier than before.

**Tests.** `an_import_outlasts_an_outage_of_the_store_and_needs_its_settings_only_at_the_coordinator`.
