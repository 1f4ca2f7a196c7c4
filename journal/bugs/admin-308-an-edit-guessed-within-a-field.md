# admin-308: `tarn state set` changed the parts of a field that its hint left open

**Found** by the test of the operator's tools at 3acd9cf2.

**Showed.** The integer keys of a bare `dict` in a field became text, and a `deque` within a dictionary lost its `maxlen`.

**Cause.** Guesses were refused only at the top of a value.

**Fix.** They are refused at any depth. A `deque` or a `defaultdict` takes what JSON lacks from the initial state or its field's default, and is otherwise refused.

**Wrong guesses.** At first collections and broadcast state were left out, and a named tuple that did start with its deque was refused (admin-407).

**Cost and limits.** Such a key can only be erased, even if its deques have no `maxlen`.

**Tests.** `test_nothing_is_guessed_within_a_field`, and those of deques after it.
