# lifecycle-7: an import stored keys that no record had

**Found by** the test of savepoints at dd40b911.

**Showed.** Under `key_by(lambda it: it.card)`, a column of UUIDs was stored as `bytes`, and all its state was ignored.

**Cause.** With no hint, a key's type went by its column.

**Fix.** That is left only for text, bytes, integers, floats, booleans and tuples of those. Even then a key is refused if it looks like a member of an `Enum`, a UUID or a `Decimal`, and a class of the job has such a field.

**Turned down.** Refusing every key with no hint, since most are plain text or integers. So a key function that makes another type of a plain field, or gives an `IntEnum`, is still not noticed.

**Cost.** Such a stage needs a field's name in `key_by`, or a function with a return type.

**Test.** `test_a_key_with_no_hint_is_refused_if_it_could_have_several_types`.
