# A damaged verdict was not sent again

**Found by** a model that damaged bytes between machines. It was a known issue.

**How it showed.** With no third host to relay it, a host that got the leader's last message damaged waited eleven timeouts, and exited with 75.

**Cause.** It closed the link and called again. The leader took the closing for a farewell, and exited.

**Fix.** It now says that the bytes were damaged before it closes. The leader then takes its call within the second that it gives to farewells, and repeats the verdict.

**Cost.** None without damage.

**Test.** `last_words_that_come_damaged_are_said_again`.
