# upgrades-706: two spellings of a key's field have two orders

**Found by** a test of a Python endpoint with real processes, at 28064712.

**Showed.** The requests went to `key_by("card_id")`, and every second one of a card spelt that field `cardId`. Eight were `stored` one after another while the workers were paused. They were processed in the order 1, 3, 5, 7, 0, 2, 4, 6. With one spelling they keep their order.

**Cause.** The job's reader now [takes any spelling](../one-reader.md), and so the gateway accepts such a request. But it looks for the field of `order_by` by its exact name, and stores a request without it under the key `all`, which may be in another partition.

**Fix.** The gateway finds that field as the reader does. The rule for names has moved to `tarn_plan::spelling`, where both reach it.

**Test.** `test_a_cards_requests_are_stored_in_one_order_however_they_spell_its_field` in `python/tests/test_known_issues_edits_and_values.py`.

**Cost.** None was measured.
