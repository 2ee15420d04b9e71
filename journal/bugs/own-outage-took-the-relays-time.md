# A viewer's outage was given the time of the relay's that followed

An independent test of the pages found it. Ben's link was out for 10 s, and then his relay for 30 s. The final verdict on his 10 s blamed his link for 30 s.

**Cause.** The episode was split into what the witnesses shared, and the rest. They are asked only about the time that a ticket may read, so the end of the relay's outage fell among the rest.

**Fix.** A stretch is the viewer's own only if witnesses were seen to be spared in it.

**Test.** `TestAViewersOutageDoesNotGetTheTimeOfTheRelaysThatFollows`.

**Cost.** It changes no format and no protocol, and was not timed by itself.
