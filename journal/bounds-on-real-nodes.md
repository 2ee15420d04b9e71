# The bounds on one request, on real nodes with little memory

Most tests of those bounds run in one process. So their inputs were also sent to real nodes with `GOMEMLIMIT=1843MiB`, which a container of 2 GiB gives.
No container was used, so the resident size was watched. One run each, on a busy machine.

| input | result |
| --- | --- |
| [gallery-hour-memory](bugs/gallery-hour-memory.md) | Of 98 tickets at once, 28 were answered and 70 got 429, the slowest after 5.3 s. The node had 1,105 MiB |
| `timeline-memory`, `timeline-stops-log`, `waiting-unbounded`, `overlapping-reports`, `many-sessions`, `header-lines`, `one-session-overload` | All went to one cluster of three, and each question came 24 times at once. Each was answered or refused within 2 s. The peak was 691 MiB. Another room's 492 tickets were all answered in time |
| `lobby-timeline`, `one-viewer-fails-tickets`, `ticket-ignores-deadline`, `evidence-export-endless`, `stalled-readers` | Their reproductions pass under that limit. Their memory was not read |

`layout-resend` and `starved-purge` were not run so. The first one's test measures a real edge's growth.
