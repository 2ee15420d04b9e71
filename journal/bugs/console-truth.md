# The console said things that it did not know

**How it showed.** "Search the whole room" said "None found" for a room whose meeting two days before had a fault. Wednesday's incident read as today's.
Home stopped at 100 incidents. The zone beside the box stayed behind after Back. Sign out left the verdict on screen while the page's node was down, and Back showed the last ticket.

**The common cause.** Each page made one request, and told its answer as the whole truth. The server's limits (4 hours, 100 incidents, 200 episodes, 600,000 seconds of tracks) were invisible in the words.
And state lay in three places: the address, the tab's storage and the components.

Each fault got a browser test, which was run against the assets of 3.1.0 to see it fail. No speed was at stake, so few figures follow.

## Long searches

| option | for | against |
| --- | --- | --- |
| one server route that searches a room's whole life | one request | it has 5 s, and hours of a keynote already take seconds. It would need pages and a cursor, which is the third option in another place |
| list the room's incidents in place of episodes | one cheap request | an incident needs three people hit and a sure blame, so "None" would still be untrue |
| **the page asks in parts** | no new route. Each request stays within the limits, and a retry asks only for what is missing | 30 days are 192 requests, one after another, also if the room was mostly empty |

A part whose answer is cut is asked again in shorter ones. That also mends "too large" at 225 people, which was a limit on people times minutes and not on people, so no limit of the server was raised.
A real room of 602 people for 20 minutes had its viewers' episodes listed by 7 requests in 1.4 s, on a busy machine. A keynote is too large at any length, and splitting all of its 4 hours would take 80 requests, so the search gives up on a part at the first 4 minutes that are refused, after as few as 4 requests.

One function joins the episodes that two parts have both found. The person's page uses it too, for hours and halves, where it replaces a rule that gave each episode to the part that held its start.
That rule was never applied between hours, and could not be: it needs parts that overlap, and a verdict covers an hour at most.

A verdict is on the worst episode of its span, so the link of a lesser episode that overlaps a worse one gave the wrong verdict. Each link now asks about the longest stretch that its episode has to itself.
An episode that lies wholly inside a worse one still has no verdict of its own.

## Signing out

The cookie is HttpOnly, so only the server can remove it. The page used to wait for that, and said "You are still signed in" beside the verdict. That was true and of no use to an agent who had left.
Now a mark in the browser's storage locks every tab at once, and stays until the server has answered. It keeps out the next agent, and not somebody who removes the mark, so the page asks for the tab to be left open.

| option for the history | why, or why not |
| --- | --- |
| keep tickets out of addresses, in storage that is wiped | it alone would keep them out of the browser's list of visited pages. But a colleague's link would lose its text, a question back could not be shared, and the address would still name the person's id and the time |
| stamp each entry, and empty an outdated one on arrival | it reaches every entry of every tab. By itself it leaves names in the menu of the Back button |
| go back to the first entry, and push a new one | it deletes entries with their titles, but only those since the page was last opened |

The last two are used together. The list of visited pages remains, and the manual says so.

## State in the address

The zone beside the box is now the address's. The first idea was to show the page's zone there, but a ticket that says "+05:30" would then have set the zone of the next one. So an address has `box` when the two differ.

Browsers limit how often a page may change its address, and a held arrow key exceeds that. Waiting for the cursor to rest would lose the last move before a quick reload. So 20 changes go at once, and after that one every 150 ms.

## Wrong guesses

- The first test of the history read `navigation.entries()`, whose addresses are null for other documents under our referrer policy. It could not have seen a ticket there. It now reads the browser's own list, with the titles.
- `relay SIN-1` looked like a job for the server. But votes are kept by exact id, and two relays may differ only in capitals. The page looks for other spellings only when the exact one is unknown, among the relays in use and those with incidents.
- A test's mail began to be asked back, only when the whole file ran. The reader of tickets was right: the scripted rooms share participant ids, so its writer had had a fault in another test's room at that minute.
