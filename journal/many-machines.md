# The runs of 4.0.0 on many machines

Machines are borrowed only for a question that one machine of 32 cores cannot answer. Each question is written here before its run.

## Does the customer's peak fit three machines of 8 cores, edges included?

One machine cannot say. At 400,000 connections the servers take 14 µs a report and the generator 12, so 1.5 million connections need about 35 cores. On loopback the sender also pays for part of an edge's work.
With packed connections the peak fits easily, but those leave out most of what an edge does.

The smallest cluster that answers it has the three servers, and four generators of 8 cores, which leaves them the slack to keep time. The runs are the standard mix and the wide one, each calm at first and then with one machine lost.
