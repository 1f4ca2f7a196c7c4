# guards-10: Kafka options on one line put the password in an error

**Found by.** The test of guards at dd40b911.

**How it showed.** With commas or spaces between options, the first one's value was quoted with all the rest.

**Cause.** Errors quoted bad values and unknown names.

**Fix.** No bad value is quoted, and an unknown name only if it has a name's form. A value that contains another option is refused, since a path or an id would be named later.

**Cost.** An error no longer shows the misspelt value.

**Test.** `a_wrong_setting_is_refused_by_name_and_without_the_password` has three more cases. Its case of GSSAPI expected the value, and now expects the list of mechanisms.
