# `boards.toml` with more conflicts has violations

**Found by** the fleet's checker, in a run that was meant to produce more retained rows:

```sh
muster-sim run workloads/boards.toml --set seed=11 --set online.query_changes_per_device_per_hour=10000 \
  --set dispatcher.writes_per_s=100 --set faults.0.fraction=0.9 --set faults.0.duration_s=18
```

**How it shows.** 8 of 14 such runs had between 1 and 26 reports, among them 3 of 6 from before [the fix for derived queries](detail-lacks-edited-row-of-its-list.md). Each concerns a device with pending writes, mostly 15 to 50.

| Report | Query |
|---|---|
| A count is one above the expected range. This is the most frequent. | `my_card_counts` |
| A list lacks a row | `my_recently_touched_cards`, `my_started_projects` |
| A written row enters, although another list shows that it does not match | `my_next_cards`, `my_cards_in_state` |

**Open.** The runs depend on timing, so there is no deterministic test. One count was followed in its device's log. A card with a pending write had lost its owner and become `open`,
as another list showed. The extra row is probably that card, retained and counted by its newest copy, as the display rules prescribe. The checker reads such copies only for lists.
For the other reports it is not known whether the device or the checker is wrong.
