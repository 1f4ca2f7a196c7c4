# `tarn state set` turned a named zone into a fixed offset

**Showed.** A Python state had noon in Copenhagen. After it was set to what `tarn state` showed, half a year later was 12:00+01:00, and so an hour off.

**Cause.** JSON had only the offset.

**Fix.** State is shown with the zone's name in brackets, as in RFC 9557, and that is read wherever the hint has a time (`_json_zones.py`). The offset tells `fold`.
Offsets with seconds, a `time` with a named zone, and a fixed offset that has a name now come back too. The first two could be shown, but not set.

msgspec refuses the suffix. The first idea was to cut it off, decode, and put the zones back. But `__post_init__` would then see the wrong zone.
So such times are made first, and msgspec converts a tree that has them. Any other value is decoded as before.

Records in dead letters, keys, sinks and the plan have no suffix. A letter's record must be fit to send again, and a key's text decides its partition.

**Under `Any`** a time was still set as text. Text with no hint is now refused if it is just how a time, a date, a duration, a UUID or a `Decimal` with a point would be shown.

**Left.** That rule cannot take in bytes, members of enums or whole `Decimal`s: `test` is the base64 of three bytes, any word may be an enum's value, and `4000` is a card's number. It would refuse all ordinary text.
The old value would tell, but a request is read by the coordinator, which does not have it. A `fold` of 1 that changes no offset comes back as 0.

**Tests** are in `python/tests/test_shown_times.py`.
