# A stopping node left its replication slot

Found by CI. `rolling_restart_under_load_loses_repeats_and_hides_nothing` once found a second slot after 90 s, and its timeout was raised to 270 s.

## Cause

There were three. A node knew only the slot that it read, so a stop or an error during a change to or from a relay lost the other's name. The process gave the stream 2 s to close, of which the handover to subscribers took 1 s, where the manual says 3 s. A relaying node also kept its slot as irreplaceable if a transaction was open and no subscriber had its copy yet. Only the first was reproduced.

## Fix

The node records each slot before it requests it, with the walsender that creates it. One task drops those that it does not read, and a stop drops all. The stream's own timeout is the only one, and a relaying node waits within it for a subscriber's copy. The test has its 90 s again.

Tests: `node_deadline_cases.py`: `node_stops_while_it_copies_slot`.
