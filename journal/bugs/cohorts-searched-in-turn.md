# Between regions, a ticket with several freezes got 503

**Found by** an independent test of the core.

**How it showed.** Three idle nodes were 250 ms apart. "Anna, room 7701, around 20:14" covered five freezes of a tagged session, and was refused after about 2 s.

**Cause.** Each episode's control read its totals and searched for cohorts by itself, and each of those takes a long round trip.

**Fix.** The first searches of all of a round's controls go together. Such a ticket now takes 1.1 s. The further searches of an episode that began in a cohort's fault still follow each other.

**Test.** `TestATicketsSearchesForCohortsGoTogether`.

**Cost.** None: the searches are the same.
