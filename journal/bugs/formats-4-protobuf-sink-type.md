# formats-4: a Python Protobuf sink wrote any class as its own type

**Found by** the test of formats at dd40b911.

**Showed.** A refund of 120 cents to account 7 was read as a payment of 7 cents to account 120.

**Cause.** The sink serialized whatever it was given.

**Fix.** It compares the message's full name with its own. When the job is made, it also compares the numbers and types of the class's fields with the text of its schema.

**A limit.** A type that `prost` made has neither its name nor its fields' numbers at run time, so a Rust sink trusts the schema that it is given.

**Test.** `test_a_protobuf_sink_refuses_a_message_of_another_type` and `test_a_protobuf_sink_refuses_a_schema_that_its_class_contradicts`.
