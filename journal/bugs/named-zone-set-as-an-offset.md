# `tarn state set` turned a named zone into a fixed offset

**Showed.** A Python state had noon in Copenhagen. After it was set to what `tarn state` showed, half a year later was 12:00+01:00, and so an hour off.

**Cause.** JSON had only the offset.

**Fix.** State is shown with the zone's name in brackets, as in RFC 9557, and that is read wherever the hint has a time (`_json_zones.py`). The offset tells `fold`.
Offsets with seconds, a `time` with a named zone, and a fixed offset that has a name now come back too. The first two could be shown, but not set.

msgspec refuses the suffix. The first idea was to cut it off, decode, and put the zones back. But `__post_init__` would then see the wrong zone.
So such times are made first, and msgspec converts a tree that has them. Any other value is decoded as before.

Records in dead letters, keys, sinks and the plan have no suffix. A letter's record must be fit to send again, and a key's text decides its partition.

**Left.** A time where the hint is `Any` is set as text, as it was. A `fold` of 1 that changes no offset comes back as 0.

**Tests** are in `python/tests/test_shown_times.py`.
