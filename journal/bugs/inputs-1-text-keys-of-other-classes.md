# inputs-1: a join of a `StrEnum` with a `str` was refused

**Showed.** A Python stream keyed by a `StrEnum` could not be joined with a table of `Text` keys: "keys of type Col and keys of type str, which are never equal". They are equal, and 72ae7e51 ran that job.
It was found by giving 40 kinds of key to one stage, and comparing the pairs that met there with the pairs that the plan allows. Six pairs met and were refused. Three never met and were allowed, among them a `datetime` and a `date`.

**Cause.** `_keys.py` has its own idea of which classes can be equal, and its test repeated that idea without asking the engine. The engine stores a whole key that is text as its UTF-8, whatever its class.
Within a tuple the class stays.

**Fix.** Any two classes of text may meet as whole keys. A `datetime` is no `date`, and a `Counter` is no `dict`.

**Test.** `test_a_stage_is_refused_exactly_if_the_engine_keeps_its_keys_apart` makes that comparison for 13 kinds.
