# An import with `--start-at` waited for good on a new Kafka job

`an_import_outlasts_an_outage_of_the_store_and_needs_its_settings_only_at_the_coordinator` found it at 9ba9b581. dd40b911 does not have it.

Two fixes met. That of clients-103 pins an input when its offsets are looked up, and that of tools-9 looks them up during the import, before the job has a topic for pins.
Now only a running source pins. So an input is still unpinned between an import's lookup and its first read.
