# sql-503: open windows had a null key after a union's column was renamed

**Found by** a test of SQL jobs on the real programs, at f3504233.

**Showed.** (null, 220) and (null, 400), for two cards.

**Cause.** A union's fields go by name and its meanings do not. A window noted no fields at all.

**Fix.** A window notes its keys and aggregates, and a field that [waiting rows lack](../waiting-rows.md) may decide no old column. Two columns that swap their names count as lacking too.

**Cost.** The rename is refused, though nothing else has changed. To store such fields by meaning would have changed every stored tag.

**Test.** The [oracle of upgrades](../waiting-rows.md#the-oracle), by `rename_a_column` and `swap_two_names`.
