# Bug 218: five more ways in which a plain deploy falsified a stored value

**How it showed.** Each was seen on four real nodes, with no fault and no `--force`.

| What was done | Result | Test |
|---|---|---|
| A method's arguments changed places, and its caller was deployed first | A balance of 490 was stored as a debt | `arguments_that_change_places_are_not_misread_whichever_cell_is_upgraded_first` |
| A cell skipped the release with a conversion, and another went back past it | 500 pence read as 5, and as 50,000 | `no_order_of_releases_skips_a_conversion_or_repeats_one` |
| The fields of a value without `#[stored]` changed places | 490 read as 0 | `a_cell_with_an_item_that_is_not_marked_does_not_build` |
| The same with `#[stored]`, beside an unrelated `#[upgrade]` handler | 490 read as 0 | `fields_may_not_change_places_whatever_other_handlers_the_module_has` |
| An older `tess` deployed that change | 490 read as 0 | `fields_change_places_only_by_a_conversion_whichever_client_asks_and_for_all_cells_or_none` |

**Cause.** Only the client checked, and it could see neither what a cell held nor what other cells sent.

**Fix.** Replicas enforce [types in the state and in messages](../types.md).
