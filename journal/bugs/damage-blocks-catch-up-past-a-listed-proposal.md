# Damage kept a share from catching up past a listed proposal

Managed seed 2200087079 ended with one share at version 2 of 5. It held the proposal of version 3, which version 5 retains, and a tile of its tree had rotted.
A catch-up first records the root of such a proposal, so that the store retains it. Applying it failed on the tile, and that error ended the catch-up that would have replaced the tile.
No data was lost, but the file stayed at nine current shares until a manager moved that one.

The catch-up now reports the damage and continues. It fetches the retained version afterwards.

Test: `share_catches_up_past_a_listed_proposal_that_damage_keeps_it_from_applying`.
