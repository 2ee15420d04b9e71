# A client that posts holds its reports while it tries a socket again

**Found by** an independent test of the clients. It is open.

**How it showed.** A proxy opened WebSockets and passed no frame, while posts worked. The browser client held up to 14 s of reports again and again, and the Go client held 10 s of trouble once a minute. Nothing was lost or late, but first verdicts on that viewer lacked those reports.

**Cause.** Neither client posts while it waits for a socket's first frame.

**Test.** There is none yet.
