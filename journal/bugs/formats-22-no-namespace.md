# formats-22: a type with no namespace could not be named inside one

**Found by** the test of formats at dd40b911.

**Showed.** A schema that Java prints was "no valid Avro schema".

**Cause.** The library moves such a type into the namespace around it.

**Fix.** [Linking](formats-1-references-by-chance.md) looks a name up as Java does, and gives such a type a stand-in namespace, which users never see.

**Test.** `test_an_avro_type_without_a_namespace_may_be_named_inside_one`.
