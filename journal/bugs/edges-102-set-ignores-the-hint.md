# edges-102: `tarn state set` dropped a Python state's hint

**Found by.** The test of edits at dd40b911.

**How it showed.** Under `dict[int, int]` with `state=Counter`, setting `{"7": 3}` stored the text `"7"`.

**Cause.** Unless the initial value had the hint's very class, that bare class took the hint's place.

**Fix.** The container's class comes from the initial value, and its parameters from the hint. With no parameters, a key that could be a number, or an element that could be an object, is refused.

**Cost.** Such a state needs a fuller hint before it can be set.

**Test.** `test_json_gets_the_types_that_the_state_has` and `test_contents_whose_type_nothing_gives_are_refused`.
