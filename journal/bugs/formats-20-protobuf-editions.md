# formats-20: a default in a Protobuf edition made every message undecodable

**Found by** the test of formats at dd40b911.

**Showed.** The reason was "default values are not allowed in proto3".

**Cause.** The parser knows no editions, so lines were rewritten to make proto3.

**Fix.** `protobuf/outline.rs` scans tokens for the package, the messages and their fields. A sink uses it too, so its schema may be an edition. Other mistakes in a sink's schema are now found by the registry.

**Test.** `only_the_outline_of_a_schema_matters`, and `an_outline_has_its_types_where_a_whole_parser_puts_them`, whose oracle is the former parser.
