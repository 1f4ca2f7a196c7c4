# formats-2: a message was read with another version of a type

**Found by** the test of formats at dd40b911.

**Showed.** CANCELLED and OPEN were read as OPEN and PAID.

**Cause.** The registry's client skipped a reference whose name it had seen, whatever its version.

**Fix.** It fetches each subject and version. A message is read under each choice of versions of whole files, up to 64, and is taken only if all that can read its bytes agree.

**Turned down.** Refusing the schema, which would end jobs whose versions only add a symbol at the end. Taking the first or the last: by the write-up, Java's client does one and Python's the other.

**Cost.** Such a message is decoded once for each choice.

**fixes-313.** The test of that fix found that a NaN made equal readings differ, and that five types of one file made too many readings, since each type was chosen by itself. Floats are now compared by their bits, and the types of a file go together.

**Tests.** `test_two_versions_of_a_type_must_agree_on_a_message`, and the next.
