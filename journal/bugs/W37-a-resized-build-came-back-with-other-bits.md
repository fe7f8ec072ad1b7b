# A resized build came back with other bits

**Found by** a model that wrote none of the code, following up suspects.

**How it showed.** A served job was resized within its build. Another client built elsewhere, and then at the job's own point. The first client was told nothing, and its point changed in the last digit.

**Cause.** Builds at one point counted as the same, but one that has gone on after a resize adds in another order.

**Fix.** A build that has been replaced stays so, as the manual always said: a point must name the latest generation. A resized build loses its generation as soon as another begins, since a refused build can drop it too.

**Cost.** A client asks for the latest build once more after its own `build` line. One whose build has been replaced and made again must now send a `build` line, which costs nothing.

**Tests.** `the_clients_of_a_resized_build_are_told_once_it_is_gone_even_if_its_point_comes_back` and `a_build_stays_replaced_though_a_later_one_is_at_its_point`.
