# A tape of dependent layers grew with their square

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** Each of 400 sparse layers reads what the one before it wrote. The tape held over 150 times the routing bytes of the same layers retained one by one.

**Cause.** A wave's length followed only from the load. It took in twelve layers and got through one, and every send that was left was stored again in each later wave.

**Fix.** The tape measures its backlog along with its load. If a send has waited for over two waves, and more wait than were recorded since the last measurement, it drains them and goes on with an exchange for each layer.
The finder's tape now takes 188,217 bytes, against 76,559 for plain layers. Both conditions are needed, so that a sudden drop in load does not pass for a backlog.

**What it cost.** Such a tape makes no more waves, even if later layers would allow them, and its sums are added in another order than before. A schedule that the solver has fixed is left alone.

**What the fix broke.** A model that tested upgrades found that a folder of `396046d6` did not resume if its journal held waves which a tape now drains. The rule now waits until such a journal has ended.
The stored folder `solver-python-backlog` was refused before.

**Test.** `layers_that_each_wait_for_the_last_take_room_in_proportion_to_their_number`.
