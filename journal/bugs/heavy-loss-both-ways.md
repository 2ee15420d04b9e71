# A relay's heavy loss was blamed on its only sender's uplink

**How it showed.** In a room with one sender and a relay to itself, a relay that lost 70 to 100% both ways gave "Host's uplink". A generator written apart from the simulator found it.

**Cause.** The relay counted as working if its viewers lost at most a third more than the sender. Of 80% lost twice over, 96% is gone, which is within that.

**Fix.** The comparison clears the relay only up to 66% lost at the sender, or if the sender's reports show a cap.
A heavier loss of 15 s or more is the uplink's if the viewers' round trips went on changing. Without that, a long loss of nine packets in ten had no incident.

**Tried.** Comparing the packets that were left. A stalled picture counts as all lost, so the audience's counts are too coarse for that.

**Test.** The script `heavy_loss`.

**Cost.** An uplink that loses over two thirds for under 15 s, in a room with no other sign of its relay, is `uplink-or-relay`.
