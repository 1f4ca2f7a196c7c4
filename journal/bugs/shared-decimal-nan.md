# A copied record shared its decimal NaNs

Fixed. Python's containers take an object to equal itself, so `[nan] == [nan]` depends on whether the two are one object. Copies between
stages made each float NaN anew, as decoding does, but shared every `Decimal`. So the comparison was true within a task, and would be false after
a shuffle. Now only finite decimals are shared, and a record with any other is encoded.

A review found it beside 509 other values, which went through four branches that each changed them, with no difference: structs with
`gc=False`, weak references, cached hashes, a `__dict__` or inherited slots; frozen, generic and slotted dataclasses; and nesting up to the limit.
