# formats-16: a union of null and several types could not be an `Option` of an enum

**Found by** the test of formats at dd40b911.

**Showed.** Each such record was a dead letter, for a source and for a sink.

**Cause.** Reading dropped the branch at the `Option`, and the library's writer wants exactly two branches.

**Fix.** `Place::choices` gives the branches that are left within an `Option`, for both directions. A variant no longer goes in a record for its position alone, nor a missing symbol in the null.

**Test.** `an_option_stands_for_the_null_of_any_union`.
