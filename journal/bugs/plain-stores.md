# plain-stores: a store on another machine needed no TLS

**Found by** a reading of the page on security, which admitted it.

**Showed.** A job with `--tls` sent its ledger, and so the keys behind `os.urandom`, to Kafka in the clear, with no word.

**Cause.** The rule for addresses off loopback covered only the ports that Tarn listens on.

**Fix.** `settings/plain_stores.rs` refuses Kafka, etcd, PostgreSQL and buckets without TLS off loopback, unless `--encrypted-network` or `--insecure` is given. It resolves no name, since the answer could change. PostgreSQL's `prefer` counts as no TLS.

**Test.** `a_store_is_reached_in_the_clear_only_on_loopback_or_on_the_operator_s_word` in `crates/tarn-runtime/tests/settings.rs`.

**Cost.** Such a cluster needs a flag before it upgrades. The chart, the fault suite's machines and the fleet had one already. The fault cases that put `tarn run` on the sandbox's stores have been given one.

**Left.** `tarn tail --kafka`, `tarn savepoint`, `tarn backfill` and schema registries take their addresses as they are given.
