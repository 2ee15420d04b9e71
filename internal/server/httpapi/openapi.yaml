openapi: 3.0.3
info:
  title: Freezeframe
  version: "1"
  description: |
    Freezeframe tells whose side a live video freeze was on. Any node serves any route, and an edge serves all but those that change the cluster, erase or back up.

    Times are Unix milliseconds, and one in seconds gets 400. Ids are up to 128 bytes of UTF-8, and are percent-encoded in paths.
    Unknown JSON fields are ignored, and answers may gain fields. A body may be sent with `Content-Encoding: gzip`.
    Verdicts, timelines, lists and recordings of 32 KiB or more are sent as gzip to a caller who accepts it.

    Two addresses are not listed among the routes. `GET /` is the console's page, which holds no data until an agent signs in.
    `GET /v1/stream` is the WebSocket for reports, which `docs/formats/wire.md` describes.

    ## Error codes

    | status | code | meaning |
    | --- | --- | --- |
    | 400 | `invalid` | The message names the field or the limit. A free-text ticket also gets it if it gives no person, or no time for somebody with several stays, or if its readings are not settled. |
    | 401 | `unauthorized` | The key or token is missing, unknown or expired. |
    | 403 | `forbidden` | It is valid, but not for this route. |
    | 404 | `unknown_room` | There is no such room. |
    | 404 | `unknown_participant` | Nobody has that name or id. Near misses are in `suggestions`. |
    | 404 | `not_found` | There is no such thing, or a ticket's person was not in the room at that time. |
    | 404 | `expired` | Some of the span is past the retention. |
    | 405 | `method_not_allowed` | The route takes another method. |
    | 409 | `ambiguous` | The ticket may be about any of the `candidates`. |
    | 409 | `conflict` | The request does not fit what is stored, as when a session id belongs to another stay. |
    | 409 | `session_reused` | A report has a saved `seq`, and a `t` later than all that the session has saved, so the id was used for a second stay. Nothing is saved. Register a new session. |
    | 413 | `too_large` | The body, or what the question would read, is over a limit. |
    | 429 | `overloaded` | The process has too much of this kind of work. |
    | 429 | `rate_limited` | The session sends too fast. |
    | 500 | `internal` | The node's log has the cause. |
    | 503 | `unavailable` | Some of the data is out of reach, or the body did not arrive whole or in time. |

    ## Limits

    ### Of requests

    | what | limit |
    | --- | --- |
    | a body, after decompression | 32 MiB |
    | one report in it | 512 KiB |
    | headers, with the address | 32 KiB |
    | the time to send a body, or to take the next part of an answer | 30 s |
    | bodies being worked on in one process | a twelfth of its memory, from 72 to 256 MiB, half of it kept for those under 64 KiB, and as much again for registrations |

    ### Of one session

    | what | limit |
    | --- | --- |
    | reports | a burst of some 50,000 usual ones, then about 200 a second |
    | bodies over 64 KiB | 32 MiB at once, and a burst of 512 MiB, then 4 MiB a second |
    | tracks and relays that are new to it | a burst of 4,096, then 16 a second, and 32,768 in one request |
    | time that its reports cover | a burst of 22 hours, then 5 minutes a second. A report that is far from the one before counts as 4 minutes, and each 32 received tracks count the time once more. One request may cover 80 hours, and 440 hours summed over its received tracks |
    | holes in its `seq`, dropped ranges included | 4,096 |
    | reports that have no time exchanges and lie next to a hole | 8,192 |

    Past either of the last two, only reports that continue a saved one are taken. Any other gets its request a 400.
    Past 9,216 such reports, or 262,144 tracks in them all, only reports with exchanges and the lowest missing `seq` are taken.

    ### Of one question

    A question gets 413 if it would read more than this:

    | what | limit |
    | --- | --- |
    | tracks in one session's reports, with 4 more for each report | 2,097,152, which is an hour of the largest reports |
    | the time of one participant's sessions in one lane, added up | 100,000 s, so each person needs an id of their own |
    | steps of one track on one relay, added up | 10,000,000 |
    | sessions of one room id, for the list of its names | 256 lanes, or about 4,000,000 |

    It is also refused if it must unpack over 1 GiB, or over 384 MiB of one lane's history.

    Clients that invent ids are left out of an audience, so that they cannot spoil a room's answers:

    - A session that reports on the same second over four times is no part of that second's audience.
    - Nor is a session that names over 8,192 pairs of a track and a relay in the time that is searched. That falls to 512 if the room names over 100,000 tracks or 8,192 relays. A timeline's counts are then estimated.
    - If the other sessions name over 100,000 tracks, or 10,000,000 steps of them, only the tracks that their senders report sending are read. If nobody watches those, or over 1,024 people send, the question gets 413 at 150,000 tracks or at those steps.
    - If viewers give over 256 track ids that a sender does not have, that sender's ticket goes by the sender's own ids, unless no viewer gives those.

    ### Of work

    Each kind of work has its own turns in each process, so exports cannot hold up tickets. One room may take half of the turns, and waits for them in a queue of its own, so a keynote cannot hold up a small room.
    A full queue, or too long a wait in it, gives 429. All rooms' queues together hold four times as many as one room's.

    | work | turns | a room's queue | longest wait in it | refused after |
    | --- | --- | --- | --- | --- |
    | tickets | 64 a core up to 512, and at least 16 a core | 1,024, or 32 a core while it is refusing | 1.3 s | 1.8 s in all (`--ticket-wait`) |
    | timelines, people, moments, episodes, names | 2 a core, and at least 8 | 128 | 2 s | 5 s in all |
    | posts of reports, queued by lane | 896 a core | 16 a core | 1.3 s | 5 s more |
    | registrations | 8,192 | 4,096 | 2 s | 5 s more |
    | recordings | half the cores, and at least 2 | 32 | 5 s | |

    A ticket has 5 s if it asks for `witnesses=all`, or spans over 10 minutes. A room's turns and queue shrink while its tickets take over 0.8 s or are refused, and grow again when they are quick.
    On the nodes that hold a room, its questions get at most three quarters of the cores, and one that waits there for 1 s gets 429.

    A question that runs out of time gets 429 if the nodes that hold its data are well. It gets 503 if they or the archive are out of reach, or if most of its time went on distance.
    Unread answers of over 256 KiB share 256 MiB in each process. When that is full, callers who have been reading for over 2 s are cut off.
tags:
  - {name: reports, description: For the platform's backend and its clients}
  - {name: tickets, description: For support agents}
  - {name: sign-in, description: For the console}
  - {name: operations, description: For operators}
security: [{agentKey: []}, {console: []}]

paths:
  /v1/time:
    get:
      tags: [reports]
      operationId: time
      summary: The server's time, for a client's clock exchange
      description: 503 while this process's clock is not confirmed by the cluster's.
      security: []
      responses:
        "200":
          description: The time.
          content:
            application/json:
              schema: {type: object, required: [server], properties: {server: {$ref: "#/components/schemas/Time"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/sessions:
    post:
      tags: [reports]
      operationId: register
      summary: Register sessions and get their tokens
      description: |
        This is safe to repeat. A repeat renews the tokens, may leave `joined_at` out, and may add `left_at`, `left_reason` or `measured`.
        One with another `joined_at` or `participant` gets 409, since that stay's reports would be taken for duplicates.
        The other sessions of a refused request may or may not be registered, so send them again.

        A token reports only as its session, and lasts 24 to 25 hours (`--token-life`).

        To replay past rooms and get final verdicts, register all their sessions, then send the reports, and only then ask.
        A new room's watermark stands still until its first report, or for one lateness allowance, so registering may take several calls.
      security: [{backendKey: []}]
      parameters: [{$ref: "#/components/parameters/room"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [sessions]
              properties:
                sessions: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Session"}}
                reload: {type: integer, description: "To load an erased room again, the `erased_at` of an earlier answer."}
      responses:
        "200":
          description: A token for each session, in the request's order.
          content:
            application/json:
              schema:
                type: object
                required: [sessions]
                properties:
                  sessions:
                    type: array
                    items: {type: object, required: [session, token], properties: {session: {type: string}, token: {type: string}}}
                  erased_at: {type: integer, description: "Set if the room was erased at this time, and some of the sessions are from before it. Those are not stored, and their tokens are refused."}
        default: {$ref: "#/components/responses/Error"}
  /v1/reports:
    post:
      tags: [reports]
      operationId: reports
      summary: Save one session's reports
      description: |
        200 acknowledges every report in the request, in whatever order they came. If one is invalid, none is saved, and the 400 names it.
        After a 429 or a 5xx, or if no answer came, send the same again. The WebSocket at `/v1/stream` does the same for less. Pages on another origin need `--origins`.

        A past stay's report also gets 400 if its time had expired before the retention was lengthened. Send the later ones without it.

        ```json
        {"reports": [
          {"seq": 41, "t": 1799093561873, "dur": 1004,
           "clock": [{"sent": 1799093540210, "server": 1799093538104, "received": 1799093540262}],
           "relay": "fra-3", "rtt_ms": 38, "uplink_kbps": 1850,
           "sent": [{"track": "anna-cam", "kind": "video", "packets": 210, "lost": 0, "frames": 30, "kbps": 1800, "limited": "none"}],
           "received": [{"track": "host-cam", "from": "u-1", "kind": "video", "packets": 208, "lost": 2, "jitter_ms": 7,
                         "frames_received": 30, "frames_decoded": 30, "freezes": 0, "freeze_ms": 0},
                        {"track": "host-mic", "from": "u-1", "kind": "audio", "packets": 50, "lost": 0, "jitter_ms": 4,
                         "concealed_ms": 0, "silent_concealed_ms": 0}]}],
         "dropped": [[12, 20]]}
        ```
      security: [{sessionToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                reports: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Report"}}
                dropped:
                  description: Ranges [first, last] of seqs that the client has given up on. The watermark stops waiting for them, and coverage still shows them as missing.
                  type: array
                  maxItems: 1000
                  items: {type: array, minItems: 2, maxItems: 2, items: {type: integer, minimum: 0}}
      responses:
        "200":
          description: All are saved. `server` is absent while this process's clock is in doubt.
          content:
            application/json:
              schema:
                type: object
                required: [saved, duplicate]
                properties: {saved: {type: integer}, duplicate: {type: integer}, server: {$ref: "#/components/schemas/Time"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/verdict:
    get:
      tags: [tickets]
      operationId: ask
      summary: Judge a ticket in free text
      description: |
        If the person, the room or the time is in doubt, the error has up to 20 `candidates` or `suggestions`, or up to 12 `choices`.
        For a candidate or a suggestion, ask again with that `participant` and the same `at`. Choices that have an `episode` come first.
        A ticket that names no room is looked up on every shard, and gets 503 if one is out of reach.
      parameters:
        - {name: q, in: query, required: true, description: "The ticket, as people type it.", schema: {type: string, maxLength: 32768}, example: "Anna, room 7731, around 20:14"}
        - {name: tz, in: query, description: "The zone of times that name none. It is an IANA name, one of Zendesk's such as `Eastern Time (US & Canada)`, or an offset as in `UTC+02:00`.", schema: {type: string, default: UTC}, example: Europe/Berlin}
        - {name: at, in: query, description: "When the ticket was written, in Unix milliseconds or in ISO 8601, where no offset means `tz`. The default is now.", schema: {type: string}}
        - {name: participant, in: query, description: "Whom the ticket is about, whatever names it has.", schema: {type: string}}
        - {name: room, in: query, description: "The room, whatever rooms the ticket names.", schema: {type: string}}
        - {$ref: "#/components/parameters/witnesses"}
        - {$ref: "#/components/parameters/wait"}
        - {$ref: "#/components/parameters/since"}
      responses:
        "200": {$ref: "#/components/responses/Verdict"}
        default: {$ref: "#/components/responses/Error"}
    post:
      tags: [tickets]
      operationId: ask_in_body
      summary: Judge a ticket in free text that is too long for an address, such as a whole mail
      description: |
        A body also keeps names out of the logs of proxies.
      parameters:
        - {$ref: "#/components/parameters/witnesses"}
        - {$ref: "#/components/parameters/wait"}
        - {$ref: "#/components/parameters/since"}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: The parameters of GET /v1/verdict.
              required: [q]
              properties:
                q: {type: string, maxLength: 32768}
                tz: {type: string, default: UTC}
                at: {description: In Unix milliseconds or ISO 8601., oneOf: [{type: integer, format: int64}, {type: string}]}
                participant: {type: string}
                room: {type: string}
      responses:
        "200": {$ref: "#/components/responses/Verdict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/verdict:
    get:
      tags: [tickets]
      operationId: verdict
      summary: Judge a participant's worst episode in a span of up to an hour
      parameters:
        - {$ref: "#/components/parameters/room"}
        - {$ref: "#/components/parameters/participant"}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
        - {$ref: "#/components/parameters/culprit"}
        - {$ref: "#/components/parameters/complaint"}
        - {$ref: "#/components/parameters/witnesses"}
        - {$ref: "#/components/parameters/wait"}
        - {$ref: "#/components/parameters/since"}
      responses:
        "200": {$ref: "#/components/responses/Verdict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/witnesses.csv:
    get:
      tags: [tickets]
      operationId: witnesses
      summary: Download all of a verdict's witnesses
      description: |
        The rows in which `compared` is true give the verdict's counts. `relay` is the one that the session was on as the episode began, and `status` is the verdict's.
      parameters:
        - {$ref: "#/components/parameters/room"}
        - {$ref: "#/components/parameters/participant"}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
        - {$ref: "#/components/parameters/culprit"}
        - {$ref: "#/components/parameters/complaint"}
      responses:
        "200":
          description: The columns session, participant, affected, compared, role, relay and status. An id that a spreadsheet would run gets a leading apostrophe.
          headers:
            Freezeframe-Digest: {description: The verdict's digest., required: true, schema: {type: string}}
            Freezeframe-Status: {description: The verdict's status., required: true, schema: {type: string}}
            Freezeframe-Other-Rooms-Missing: {description: Whether the provisional verdict went without other rooms that were out of reach., required: true, schema: {type: string}}
          content: {text/csv: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/issued:
    post:
      tags: [tickets]
      operationId: issue
      summary: Judge a ticket and keep the verdict for a permanent link
      parameters:
        - {$ref: "#/components/parameters/room"}
        - {$ref: "#/components/parameters/participant"}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
        - {$ref: "#/components/parameters/culprit"}
        - {$ref: "#/components/parameters/complaint"}
      responses:
        "200": {$ref: "#/components/responses/Issued"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/issued/{id}:
    get:
      tags: [tickets]
      operationId: issued
      summary: Read a verdict exactly as it was issued
      description: |
        It comes back byte for byte, until it is older than the retention, or the room or a name in it is erased.
      parameters:
        - {$ref: "#/components/parameters/room"}
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Issued"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/shared:
    post:
      tags: [tickets]
      operationId: share
      summary: Judge a ticket and keep a view of it for the customer
      parameters:
        - {$ref: "#/components/parameters/room"}
        - {$ref: "#/components/parameters/participant"}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
        - {$ref: "#/components/parameters/culprit"}
        - {$ref: "#/components/parameters/complaint"}
        - {name: life, in: query, description: "How long the link lasts, in ms. It is at most the retention, and its end is rounded down to a minute.", schema: {type: integer, format: int64, default: 604800000, minimum: 60000, maximum: 2592000000}}
      responses:
        "200":
          description: "The link is the console's address with #view=TOKEN."
          content:
            application/json:
              schema:
                type: object
                required: [token, expires_at]
                properties: {token: {type: string}, expires_at: {$ref: "#/components/schemas/Time"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/shared:
    get:
      tags: [tickets]
      operationId: shared
      summary: Read a customer's view, with its token as the bearer
      security: [{shareToken: []}]
      responses:
        "200":
          description: The view as it was issued. It has no id or name but the customer's own name. Where `reports` is below `expected`, some people's reports were missing then. A view made before 4.0.0 has neither, and one made before 5.0.0 lacks `own_reports`, `stays` and `uploads`.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Span"
                  - type: object
                    required: [step, issued_at, expires_at, asked, side, status, reply, affected, compared, lost_ms, watching, hit]
                    properties:
                      step: {type: integer}
                      issued_at: {$ref: "#/components/schemas/Time"}
                      expires_at: {$ref: "#/components/schemas/Time"}
                      name: {type: string}
                      asked: {$ref: "#/components/schemas/Span"}
                      side: {type: string}
                      status: {type: string}
                      reply: {type: string}
                      start: {$ref: "#/components/schemas/Time"}
                      end: {$ref: "#/components/schemas/Time"}
                      affected: {type: integer}
                      compared: {type: integer}
                      lost_ms: {$ref: "#/components/schemas/Numbers"}
                      watching: {$ref: "#/components/schemas/Counts"}
                      hit: {$ref: "#/components/schemas/Counts"}
                      estimated: {type: boolean}
                      reports: {$ref: "#/components/schemas/Counts"}
                      expected: {$ref: "#/components/schemas/Counts"}
                      own_reports: {$ref: "#/components/schemas/Counts"}
                      missing_ms: {$ref: "#/components/schemas/Counts"}
                      stays:
                        description: Their own, as far as they touch the view.
                        type: array
                        items: {type: object, required: [joined_at], properties: {joined_at: {$ref: "#/components/schemas/Time"}, left_at: {$ref: "#/components/schemas/Time"}}}
                      uploads:
                        description: One for each of their sessions that sent a track.
                        type: array
                        items:
                          type: object
                          required: [reports, uplink_kbps, packets, lost]
                          properties:
                            reports: {$ref: "#/components/schemas/Counts"}
                            uplink_kbps: {$ref: "#/components/schemas/Numbers"}
                            packets: {$ref: "#/components/schemas/Numbers"}
                            lost: {$ref: "#/components/schemas/Numbers"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/extent:
    get:
      tags: [tickets]
      operationId: extent
      summary: The time from the room's first join to its latest report, as far as it is kept
      parameters:
        - {$ref: "#/components/parameters/room"}
      responses:
        "200":
          description: The span.
          content: {application/json: {schema: {$ref: "#/components/schemas/Span"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/timeline:
    get:
      tags: [tickets]
      operationId: timeline
      summary: The room step by step, over up to four hours
      description: |
        If only one end is given, the span is five minutes from or up to it. With neither, it is the room's last five minutes.
        Missing is never shown as healthy: each count has its total beside it, and an unknown number is null. Values after `watermark` can still change.
      parameters:
        - {$ref: "#/components/parameters/room"}
        - {$ref: "#/components/parameters/optionalFrom"}
        - {$ref: "#/components/parameters/optionalTo"}
        - {$ref: "#/components/parameters/step"}
        - {name: participant, in: query, description: Adds this person's series., schema: {type: string}}
        - {name: by, in: query, description: Adds each track's audience on each relay., schema: {type: string, enum: [relay]}}
      responses:
        "200":
          description: Each column has one value for each step.
          content: {application/json: {schema: {$ref: "#/components/schemas/Timeline"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/person:
    get:
      tags: [tickets]
      operationId: person
      summary: One participant step by step
      parameters:
        - {$ref: "#/components/parameters/room"}
        - {$ref: "#/components/parameters/participant"}
        - {$ref: "#/components/parameters/optionalFrom"}
        - {$ref: "#/components/parameters/optionalTo"}
        - {$ref: "#/components/parameters/step"}
      responses:
        "200":
          description: What they sent, received and lost.
          content: {application/json: {schema: {$ref: "#/components/schemas/Person"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/moment:
    get:
      tags: [tickets]
      operationId: moment
      summary: The room in one second
      description: |
        `hit_count` is the `hit` of `everyone`. If the counts are `estimated`, `hit` is a sample in which each session is checked against its own reports, and `fine` is empty.
      parameters:
        - {$ref: "#/components/parameters/room"}
        - {name: at, in: query, required: true, schema: {$ref: "#/components/schemas/Time"}}
      responses:
        "200":
          description: Columns of one value, and the first of the sessions that were hit.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/RoomSteps"
                  - type: object
                    required: [hit_count, hit, fine_count, fine]
                    properties:
                      hit_count: {type: integer}
                      hit: {$ref: "#/components/schemas/Watchers"}
                      fine_count: {type: integer}
                      fine: {$ref: "#/components/schemas/Watchers"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/episodes:
    get:
      tags: [tickets]
      operationId: episodes
      summary: The room's shared episodes
      description: |
        These are the faults of senders and relays, and `inconclusive` ones that may be theirs. Each is what somebody's ticket on that time says, with that verdict's sentence and counts.

        The tickets of a few people are heard for each group that lost the same senders at the same time on one relay, and up to 128 for each 15 minutes.
        In a room that is too large to be counted session by session, a loss that few shared may have tickets and no episode.
      parameters:
        - {$ref: "#/components/parameters/room"}
        - {$ref: "#/components/parameters/optionalFrom"}
        - {$ref: "#/components/parameters/optionalTo"}
        - {name: viewers, in: query, description: "Also lists the 200 costliest episodes that single viewers had outside the shared ones, unjudged.", schema: {type: boolean}}
      responses:
        "200":
          description: The episodes of senders and relays.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Span"
                  - type: object
                    required: [room, watermark, episodes]
                    properties:
                      room: {type: string}
                      watermark: {$ref: "#/components/schemas/Time"}
                      episodes: {type: array, items: {$ref: "#/components/schemas/SharedEpisode"}}
                      viewers:
                        type: array
                        items:
                          allOf:
                            - $ref: "#/components/schemas/Episode"
                            - {type: object, required: [participant], properties: {participant: {type: string}, name: {type: string}, tags: {type: object, additionalProperties: {type: string}}}}
                      other_rooms_missing: {type: boolean, description: "Other rooms on the relays were out of reach or have expired, so an episode may be absent or lack its blame."}
                      viewers_omitted: {type: boolean, description: The room or the span is too large to list them.}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/names:
    get:
      tags: [tickets]
      operationId: names
      summary: The name of everyone who has been in the room
      description: |
        Witnesses carry no names, so this is where to look them up.
      parameters: [{$ref: "#/components/parameters/room"}]
      responses:
        "200":
          description: Each participant once, by id, with the name of their latest session.
          content:
            application/json:
              schema:
                type: object
                required: [room, people]
                properties:
                  room: {type: string}
                  people:
                    type: array
                    items: {type: object, required: [participant], properties: {participant: {type: string}, name: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/summary:
    get:
      tags: [tickets]
      operationId: summary
      summary: How an event went
      description: |
        The span is at most 4 hours. An end that is left out is the room's own, and with neither the span is the room's last 4 hours. `cut_from` says when that leaves some of the room out.
        The request is refused if it takes over 15 s, or if one lane has two million times in which a track was hurt.

        Time in which an app lists no track is not counted as watched. It is lost if the viewer or the sender was between two connections.
        The reports of 128 senders are read. In a room with more, a mute of one of the others can count as lost speech.
      parameters:
        - {$ref: "#/components/parameters/room"}
        - {$ref: "#/components/parameters/optionalFrom"}
        - {$ref: "#/components/parameters/optionalTo"}
      responses:
        "200":
          description: People, time watched and time lost, by shared episode and by tag.
          content: {application/json: {schema: {$ref: "#/components/schemas/Summary"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/recording:
    get:
      tags: [tickets]
      operationId: recording
      summary: Export the room's sessions and saved reports, each once
      description: |
        If the export fails midway, the connection is broken. A proxy may hide that, so a recording also marks its own end.
        A `from` that has expired gets 404 `expired`. Without one, it holds all that is left, and its sessions have `kept_from` if some may be gone.
      parameters:
        - {$ref: "#/components/parameters/room"}
        - {$ref: "#/components/parameters/optionalFrom"}
        - {$ref: "#/components/parameters/optionalTo"}
        - name: evidence
          in: query
          description: Adds, or gives only, lines of type `evidence`, with what the room's verdicts read of other rooms.
          schema: {type: string, enum: [relays, only]}
      responses:
        "200":
          description: JSON Lines. Each is a Session or a Report with `type` and `room`, a report also with `session`, and with `late` if it was saved behind the watermark.
          content: {application/x-ndjson: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/incidents:
    get:
      tags: [tickets]
      operationId: incidents
      summary: The shared faults that overlap a span, newest first
      parameters:
        - {$ref: "#/components/parameters/optionalFrom"}
        - {$ref: "#/components/parameters/optionalTo"}
        - {name: side, in: query, schema: {type: string, enum: [relay, sender, cohort]}}
        - {name: relay, in: query, description: Only those that blame this relay., schema: {$ref: "#/components/schemas/Id"}}
        - {name: room, in: query, description: Only those of this room's senders., schema: {$ref: "#/components/schemas/Id"}}
        - {name: open, in: query, description: Only those that have not ended., schema: {type: string, enum: ["true"]}}
        - {name: partial, in: query, description: "If shards are out of reach, gives the others' incidents and a `gap`, in place of 503.", schema: {type: string, enum: ["true", "false"]}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: next, in: query, description: That of the page before., schema: {type: string}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [incidents]
                properties:
                  incidents: {type: array, items: {$ref: "#/components/schemas/Incident"}}
                  next: {type: string, description: Absent on the last page.}
                  expired_before: {type: integer, description: "Present if the span reaches back beyond the retention. Incidents that began before this time may have expired, and are then not listed."}
                  gap:
                    type: object
                    description: What a partial list lacks. It is absent if the list is whole.
                    required: [shards, message]
                    properties:
                      shards: {type: array, items: {type: integer}}
                      message: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/incidents/{id}:
    get:
      tags: [tickets]
      operationId: incident
      summary: One incident
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: The incident. One that was withdrawn gives 404.
          content: {application/json: {schema: {$ref: "#/components/schemas/Incident"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/incidents/{id}/affected.csv:
    get:
      tags: [tickets]
      operationId: affected
      summary: Download everybody whom an incident hit
      description: |
        There is a row for each person who lost time to the incident, in order of room and participant. It is never an estimate, so a very long list can take minutes.

        - A sender's incident lists those who lost that sender.
        - A relay's lists those who lost anybody while they were on that relay, could not connect to it, or lost a sender on it whom half of their own relay's viewers lost.
        - A cohort's lists its members who lost anybody, and those who lost a sender in it whom half of their own relay's viewers lost, unless that sender has an incident of their own.
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: The columns room, participant, seconds_lost and status. An id that a spreadsheet would run gets a leading apostrophe.
          headers:
            Freezeframe-Status: {description: The least settled status of the incident and its rooms., required: true, schema: {type: string}}
          content: {text/csv: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/relays:
    get:
      tags: [tickets]
      operationId: relays
      summary: A rough count of each relay's rooms just now, the most hit first
      description: |
        The count is rough, because a muted room counts as hit, and a keynote counts once for each of its lanes.
      responses:
        "200":
          description: For each relay, the worst of the three seconds before `at`.
          content:
            application/json:
              schema:
                type: object
                required: [at, relays]
                properties:
                  at: {$ref: "#/components/schemas/Time"}
                  relays:
                    type: array
                    items:
                      type: object
                      required: [relay, rooms, rooms_hit, sessions, sessions_hit]
                      properties: {relay: {type: string}, rooms: {type: integer}, rooms_hit: {type: integer}, sessions: {type: integer}, sessions_hit: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /v1/relays/{relay}/timeline:
    get:
      tags: [tickets]
      operationId: relay_timeline
      summary: A relay's rooms over up to an hour, by default the last ten minutes
      parameters:
        - {name: relay, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - {$ref: "#/components/parameters/optionalFrom"}
        - {$ref: "#/components/parameters/optionalTo"}
      responses:
        "200":
          description: Up to 600 steps. Each count is that of the step's second in which most rooms were hit.
          content:
            application/json:
              schema:
                type: object
                required: [relay, from, to, step, watermark, rooms, rooms_hit, sessions, sessions_hit, failed, room_count, rows]
                properties:
                  relay: {type: string}
                  from: {$ref: "#/components/schemas/Time"}
                  to: {$ref: "#/components/schemas/Time"}
                  step: {type: integer}
                  watermark: {$ref: "#/components/schemas/Time"}
                  rooms: {$ref: "#/components/schemas/Counts"}
                  rooms_hit: {$ref: "#/components/schemas/Counts"}
                  sessions: {$ref: "#/components/schemas/Counts"}
                  sessions_hit: {$ref: "#/components/schemas/Counts"}
                  failed: {type: array, items: {type: boolean}}
                  episodes_omitted: {type: boolean, description: Some rooms that had the relay to themselves are shown by their votes alone.}
                  room_count: {type: integer}
                  rows:
                    type: array
                    description: The 200 rooms that were hit longest.
                    items:
                      type: object
                      required: [room, sessions, hit_ms, steps]
                      properties:
                        room: {type: string}
                        sessions: {type: integer}
                        hit_ms: {type: integer}
                        steps: {type: string, description: "A character for each step: x for hit, a dot for fine, a dash if its viewers got nothing, which may be an outage or a pause, and a space for no viewers."}
        default: {$ref: "#/components/responses/Error"}

  /auth/session:
    get:
      tags: [sign-in]
      operationId: whoami
      summary: Who is signed in
      security: []
      responses:
        "200": {$ref: "#/components/responses/SignIn"}
        default: {$ref: "#/components/responses/Error"}
    post:
      tags: [sign-in]
      operationId: sign_in
      summary: Trade an agent key or a one-time code for the console's cookie
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {key: {type: string}, code: {type: string}}}}}
      responses:
        "200": {$ref: "#/components/responses/SignIn"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      tags: [sign-in]
      operationId: sign_out
      summary: Remove the cookie
      security: []
      responses:
        "200": {$ref: "#/components/responses/SignIn"}
        default: {$ref: "#/components/responses/Error"}
  /auth/login:
    get:
      tags: [sign-in]
      operationId: oidc_begin
      summary: Begin a sign-in by OpenID Connect
      security: []
      parameters: [{name: next, in: query, description: The console's path to return to., schema: {type: string}}]
      responses:
        "303": {description: "To the provider. A browser that is refused goes to /#refused=CODE."}
        default: {$ref: "#/components/responses/Error"}
  /auth/callback:
    get:
      tags: [sign-in]
      operationId: oidc_sign_in
      summary: Where the provider sends the browser back to
      security: []
      parameters:
        - {name: code, in: query, schema: {type: string}}
        - {name: state, in: query, schema: {type: string}}
      responses:
        "303": {description: "To the console, signed in. A browser that is refused goes to /#refused=CODE."}
        default: {$ref: "#/components/responses/Error"}
  /v1/sign-in-codes:
    post:
      tags: [sign-in]
      operationId: sign_in_code
      summary: Make a code for a link to /#code=..., which signs in once at this process
      security: [{agentKey: []}]
      responses:
        "200":
          description: The code.
          content:
            application/json:
              schema: {type: object, required: [code, expires], properties: {code: {type: string}, expires: {$ref: "#/components/schemas/Time"}}}
        default: {$ref: "#/components/responses/Error"}

  /livez:
    get:
      tags: [operations]
      operationId: live
      summary: Whether this process works, whatever the state of its cluster
      security: []
      responses:
        "200":
          description: It does.
          content: {application/json: {schema: {type: object, properties: {live: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      tags: [operations]
      operationId: ready
      summary: Whether this process can serve. A node is ready once it votes in all its shards
      security: []
      responses:
        "200":
          description: It can.
          content: {application/json: {schema: {type: object, properties: {ready: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
    options:
      tags: [operations]
      operationId: ready_options
      summary: The same, for load balancers that check with OPTIONS
      security: []
      responses:
        "200":
          description: It can.
          content: {application/json: {schema: {type: object, properties: {ready: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      tags: [operations]
      operationId: openapi
      summary: This description
      security: []
      responses:
        "200": {description: This description., content: {application/yaml: {}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      tags: [operations]
      operationId: metrics
      summary: This process's Prometheus metrics
      security: [{monitorKey: []}, {operatorKey: []}]
      responses:
        "200": {description: The metrics., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      tags: [operations]
      operationId: status
      summary: The cluster's nodes and shards, as this process sees them
      security: [{monitorKey: []}, {operatorKey: []}]
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/{action}:
    post:
      tags: [operations]
      operationId: change_node
      summary: Drain, resume, remove, replace or vouch for a node
      description: |
        Give `map_version`, for the reason that `POST /v1/settings` gives.
      security: [{operatorKey: []}]
      parameters:
        - {name: node, in: path, required: true, description: Its peer address., schema: {type: string}}
        - {name: action, in: path, required: true, schema: {type: string, enum: [drain, resume, remove, replace, vouch]}}
        - {name: accept_loss, in: query, description: "With vouch, for a node that has lost data: give up what only an absent node holds. Without it that gets 409.", schema: {type: boolean}}
        - {name: stopped, in: query, description: "With vouch, the peer addresses of absent nodes whose processes have ended, separated by commas. It gets 409 unless these include the node's relies_on, or if one of them answers.", schema: {type: string}}
        - {$ref: "#/components/parameters/mapVersion"}
        - {name: heir, in: query, description: The peer address of the node that replaces it., schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/settings:
    post:
      tags: [operations]
      operationId: change_settings
      summary: Change the cluster's retention, lateness or lane size
      description: |
        Only the settings that are given change.

        A change of settings or nodes that got no answer may still be made later. With `map_version` it cannot undo a later change, since it gets 409 if another came between.
        A change without one gets 400 if it would shorten the retention, or alter a setting or a node that a change with one has named in the last 10 minutes.
        It may still remove or replace a node that was drained, unless that drain called off a removal. Otherwise two changes without one take effect in the order in which they are read.
      security: [{operatorKey: []}]
      parameters:
        - {name: retention_ms, in: query, schema: {type: integer, minimum: 1}}
        - {name: lateness_ms, in: query, schema: {type: integer, minimum: 1}}
        - {name: lane_size, in: query, description: The sessions in each lane of a new room., schema: {type: integer, minimum: 1, maximum: 65536}}
        - {$ref: "#/components/parameters/mapVersion"}
        - {name: delete_older, in: query, description: "Confirms a shorter retention, which deletes what is older for good. That also needs map_version.", schema: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/init:
    post:
      tags: [operations]
      operationId: init
      summary: Found a cluster of this node and its peers. It is 409 if one of them is not empty, and 503 if one does not answer
      security: [{operatorKey: []}]
      parameters:
        - {name: as, in: query, description: "What a restore is for. Without it, one that cannot tell whether the backup's cluster still runs gets 400.", schema: {type: string, enum: [trial, replacement]}}
      requestBody:
        description: Only for a restore. The parts must come in this order.
        content:
          multipart/form-data:
            schema:
              type: object
              required: [erasures, backup]
              properties:
                erasures: {type: string, description: "The erasures that the backup may lack, as the init command reads them from audit logs. Empty for none."}
                backup: {type: string, description: The backup's bytes.}
      responses:
        "200":
          description: The cluster is founded. It serves once /readyz says so.
          content:
            application/json:
              schema:
                type: object
                properties:
                  done: {type: boolean}
                  still_running: {type: array, items: {type: string}, description: The peer addresses at which the backup's cluster still answers.}
                  trial: {type: boolean, description: "That cluster goes on. So this one is a trial, and refuses its tokens."}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup:
    get:
      tags: [operations]
      operationId: backup
      summary: A backup with all that was acknowledged before the request
      description: |
        If the backup fails midway, the connection is broken. A proxy may hide that, so a backup also marks its own end.
      security: [{operatorKey: []}]
      parameters: [{name: thin, in: query, description: Leaves out the reports that the archive holds., schema: {type: boolean}}]
      responses:
        "200": {description: The backup., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}:
    delete:
      tags: [operations]
      operationId: erase_room
      summary: Erase a room's sessions, reports and issued verdicts
      description: |
        A repeat succeeds. Like every erasure, it gets 503 until a majority of the nodes has written it to their audit logs.
      security: [{operatorKey: []}]
      parameters:
        - {$ref: "#/components/parameters/room"}
        - name: since
          in: query
          description: For a retry, the time in ms that /v1/time gave before the first try. A room that has begun under the id since then stays, with 409 if no try has erased an earlier one.
          schema: {type: integer}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/participants/{participant}/name:
    delete:
      tags: [operations]
      operationId: erase_name
      summary: Erase a participant's name, and the room's issued verdicts, which may quote it
      description: |
        An id that is not in the room gets 404, and a repeat succeeds.
      security: [{operatorKey: []}]
      parameters:
        - {$ref: "#/components/parameters/room"}
        - {name: participant, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/people/{participant}/sessions:
    get:
      tags: [tickets]
      operationId: sessions
      summary: A person's sessions in all rooms, newest first, 100 to a page
      description: |
        Every shard is asked, so the list has all that was acknowledged, and the request gets 503 if a shard is out of reach.
        A stay that began over two days before the span is found only if it was registered again meanwhile, as it is to renew its token.
      parameters:
        - {name: participant, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - {$ref: "#/components/parameters/optionalFrom"}
        - {$ref: "#/components/parameters/optionalTo"}
        - {name: next, in: query, description: That of the page before., schema: {type: string}}
      responses:
        "200":
          description: The sessions that overlap the span. A person who has none at any time gets 404.
          content:
            application/json:
              schema:
                type: object
                required: [sessions]
                properties:
                  sessions:
                    type: array
                    items:
                      allOf:
                        - {$ref: "#/components/schemas/Session"}
                        - type: object
                          required: [room, last_seen]
                          properties:
                            room: {$ref: "#/components/schemas/Id"}
                            last_seen: {type: integer, format: int64, description: "When it left or, if it never said so, when its last report ends."}
                  next: {type: string, description: Absent on the last page.}
        default: {$ref: "#/components/responses/Error"}
  /v1/people/{participant}/name:
    delete:
      tags: [operations]
      operationId: erase_person
      summary: Erase a participant's name in every room, and those rooms' issued verdicts
      security: [{operatorKey: []}]
      parameters:
        - {name: participant, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/erasures/repeat:
    post:
      tags: [operations]
      operationId: repeat_erasures
      summary: Repeat the erasures that a vouch may have undone
      description: This is what `freezeframe erase repeat` sends. It gets 409 unless the logs are those of a majority of the nodes, and reach back to before the vouch.
      security: [{operatorKey: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                logs:
                  type: object
                  description: Entries of the nodes' audit logs.
                  properties:
                    erased: {type: array, description: Those with the action `erased`., items: {type: object}}
                    marks: {type: array, description: Those with the action `erasures_logged`., items: {type: object}}
                    run:
                      type: object
                      description: Ties several requests together.
                      properties:
                        id: {type: string, description: The same in all of them.}
                        began_ms_ago: {type: integer, description: 'The time since the first `part` was sent. If a vouch has come since then, the request gets 409.'}
                part: {type: object, description: 'As `logs`, and in its place, for all but the last part of logs that are too long for one request. The cluster does not serve again until it gets `logs`.'}
                no_erasures: {type: boolean, description: 'In place of `logs`, says that they are lost. Whatever the vouch has brought back is then served.'}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /debug/pprof/{profile}:
    get:
      tags: [operations]
      operationId: profile
      summary: A Go profile of this process, such as profile, heap, goroutine or trace
      security: [{operatorKey: []}]
      parameters:
        - {name: profile, in: path, required: true, schema: {type: string}}
        - {name: seconds, in: query, schema: {type: integer}}
      responses:
        "200": {description: The profile., content: {"*/*": {}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    backendKey: {type: http, scheme: bearer, description: a backend key}
    agentKey: {type: http, scheme: bearer, description: an agent key}
    operatorKey: {type: http, scheme: bearer, description: an operator key}
    monitorKey: {type: http, scheme: bearer, description: a monitor key}
    sessionToken: {type: http, scheme: bearer, description: a session's token}
    shareToken: {type: http, scheme: bearer, description: a shared view's token}
    console: {type: apiKey, in: cookie, name: freezeframe_console, description: the console's cookie}

  parameters:
    mapVersion: {name: map_version, in: query, description: "As /v1/status gave it just before. If the cluster has taken another change of settings or nodes since, this one gets 409. A vouch ignores it.", schema: {type: integer, minimum: 0}}
    room: {name: room, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    participant: {name: participant, in: query, required: true, schema: {$ref: "#/components/schemas/Id"}}
    from: {name: from, in: query, required: true, schema: {$ref: "#/components/schemas/Time"}}
    to: {name: to, in: query, required: true, description: Not included in the span., schema: {$ref: "#/components/schemas/Time"}}
    optionalFrom: {name: from, in: query, schema: {$ref: "#/components/schemas/Time"}}
    optionalTo: {name: to, in: query, description: Not included in the span., schema: {$ref: "#/components/schemas/Time"}}
    step: {name: step, in: query, description: "Whole seconds in milliseconds, for up to 3,600 steps. The default is 1 s for up to 15 minutes, and then 2, 5, 10 or 30 s.", schema: {type: integer}}
    witnesses: {name: witnesses, in: query, description: List every witness and not just the first 100., schema: {type: string, enum: [all]}}
    complaint: {name: complaint, in: query, explode: false, description: "What the sentence, the advice and the reply answer, with commas between several. It changes no finding.", schema: {type: array, items: {$ref: "#/components/schemas/Complaint"}}}
    wait: {name: wait, in: query, description: "Hold a provisional verdict for up to so many milliseconds, until its status changes, or its digest differs from `since`. The answer is then the verdict as it stands. A process that holds too many tickets answers 429.", schema: {type: integer, minimum: 0, maximum: 25000}}
    since: {name: since, in: query, description: "With `wait`: the digest that you have. Without it, only a change of status ends the wait.", schema: {type: string, pattern: "^[0-9a-f]{32}$"}}
    culprit: {name: culprit, in: query, description: "For episodes that overlap: judge the worst of those that blame this participant or relay. If none does, it changes nothing.", schema: {$ref: "#/components/schemas/Id"}}

  responses:
    Error:
      description: A refusal with its reason, which any route may give. 429 and 503 come with Retry-After.
      headers:
        Retry-After: {description: Seconds., schema: {type: integer}}
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error:
                type: object
                required: [code, message]
                properties:
                  code:
                    type: string
                    enum: [invalid, unauthorized, forbidden, unknown_room, unknown_participant, not_found, expired, conflict, session_reused,
                           method_not_allowed, ambiguous, too_large, overloaded, rate_limited, unavailable, internal]
                  message: {type: string, minLength: 1}
                  candidates: {$ref: "#/components/schemas/Candidates"}
                  suggestions: {$ref: "#/components/schemas/Candidates"}
                  room: {type: string, description: Set if a free-text ticket is no more than this room's id.}
                  unfinished: {type: boolean, description: "Set with a 503 if a long erasure has got further. The same request goes on from there."}
                  provisional: {type: boolean, description: "Set if a question back may change, as reports on a time that the ticket may mean can still come."}
                  choices:
                    type: array
                    description: What a free-text ticket may mean. Each has the parameters of an exact verdict.
                    items:
                      type: object
                      required: [text, room, participant, from, to]
                      properties:
                        text: {type: string}
                        room: {type: string}
                        participant: {type: string}
                        from: {type: integer, format: int64}
                        to: {type: integer, format: int64}
                        episode:
                          type: object
                          description: The episode that the person had then.
                          required: [start, end]
                          properties:
                            start: {type: integer, format: int64}
                            end: {type: integer, format: int64}
                            side: {type: string}
                        complaint: {type: string, description: "The ticket's complaints, with commas between several."}
                        clear: {type: boolean, description: "The person had no episode then, and that is final."}
              candidates: {$ref: "#/components/schemas/Candidates"}
    Verdict:
      description: The verdict.
      content: {application/json: {schema: {$ref: "#/components/schemas/Verdict"}}}
    Issued:
      description: The verdict, with the id under which it is kept.
      content:
        application/json:
          schema:
            type: object
            required: [v, id, room, issued_at, verdict]
            properties:
              v: {type: integer}
              id: {type: string}
              room: {type: string}
              issued_at: {$ref: "#/components/schemas/Time"}
              verdict: {$ref: "#/components/schemas/Verdict"}
    SignIn:
      description: The state of this browser's sign-in.
      content:
        application/json:
          schema:
            type: object
            required: [signed_in, oidc]
            properties:
              signed_in: {type: boolean}
              name: {type: string}
              oidc: {type: boolean, description: Whether /auth/login is set up.}
              examples: {type: array, description: Tickets to try., items: {type: string}}
              revocation_owed: {type: boolean, description: "After a sign-out: the cluster has not recorded it yet, so a copy of the cookie may still work."}
    Done:
      description: The change is saved.
      content: {application/json: {schema: {type: object, properties: {done: {type: boolean}}}}}

  schemas:
    Id: {type: string, minLength: 1, maxLength: 128}
    Time: {type: integer, format: int64, description: Unix milliseconds.}
    Span:
      type: object
      required: [from, to]
      properties: {from: {$ref: "#/components/schemas/Time"}, to: {$ref: "#/components/schemas/Time"}}
    Kind: {type: string, enum: [audio, video, screen]}
    Complaint: {type: string, description: "What a customer says went wrong. `other` stands for words that were not recognised.", enum: [freeze, no-sound, not-heard, not-seen, blur, delay, failed-join, dropped, lip-sync, echo, other]}
    Role: {type: string, enum: [host, speaker, viewer]}
    Candidates:
      type: array
      items:
        type: object
        required: [participant]
        properties:
          participant: {type: string}
          name: {type: string}
          role: {$ref: "#/components/schemas/Role"}
          last_seen: {type: integer, format: int64, description: "The end of their latest stay that the ticket's search met, in Unix ms."}
          room: {type: string, description: "That stay's room, if the ticket names none."}
    Session:
      description: |
        One participant's stay in one room. A rejoin or a second device is a new session, and `session` is unique in its room.
      type: object
      required: [session, participant]
      properties:
        session: {$ref: "#/components/schemas/Id"}
        participant: {$ref: "#/components/schemas/Id"}
        name: {type: string, maxLength: 256, description: "The name by which agents find the person."}
        role: {$ref: "#/components/schemas/Role"}
        joined_at: {type: integer, format: int64, description: "On the backend's clock, and perhaps in the past. The session owes reports from then on. The default is now, which gets 503 at a process whose clock is in doubt."}
        left_at: {type: integer, format: int64, description: "Given in a later registration. It tells the watermark and the coverage that nothing is owed after this time."}
        left_reason: {type: string, maxLength: 128, description: "The platform's word for why the stay ended, with nothing personal in it. The latest stands. One such as `removed` or `kicked` gives the observation `removed`."}
        measured: {type: boolean, description: "False if the player cannot report, as on HLS. The session then owes no reports, and stays unmeasured. True is the default, and is not kept."}
        tags:
          description: What the session has in common with others, such as `network`, `app` and `country`. Keys and values have up to 128 bytes. The first registration's stand. An empty or null value leaves its tag out.
          type: object
          maxProperties: 8
          additionalProperties: {type: string, maxLength: 128}
        ip: {type: string, writeOnly: true, description: "With `--geoip`, the address becomes the tags `network` and `country`, unless those are given. They count toward the 8. MaxMind's ASN, ISP, Country, City and Enterprise databases work, and are read once at the start. The address is never stored."}
    Report:
      description: |
        What one session sent and received in one interval, which is normally a second. Its identity is its room, session and `seq`, and the first one saved stands.

        Counts are the change over the interval in the matching W3C `getStats()` counter, quirks included. An absent or null number is unknown, not zero.
        Fractions are kept as sent and judged to three decimals, and a whole number may be written `1799093561873.0` or `1.799093561873e12`.
        A `track` has the same id at its sender and its viewers, and `from` is its sender's participant id.
      type: object
      required: [seq, t]
      properties:
        seq: {type: integer, minimum: 0, maximum: 2147483647, description: "0, 1, 2, ... with no gaps."}
        t: {type: integer, format: int64, description: "The interval's end, on the client's clock."}
        dur: {type: number, default: 1000, minimum: 0, maximum: 3600000, description: "The ms that really passed in the interval. No interval covers a device's sleep."}
        clock:
          description: Time exchanges. Each has the client's clock when it asked, the server's time in the answer, and the client's clock when that came. All are on the same clock as `t`, with no step in between.
          type: array
          maxItems: 4
          items:
            type: object
            required: [sent, server, received]
            properties: {sent: {type: integer, format: int64}, server: {type: integer, format: int64}, received: {type: integer, format: int64}}
        relay: {type: string, maxLength: 128, description: "The relay server that the session is attached to."}
        rtt_ms: {type: number, description: "The round trip to that relay."}
        uplink_kbps: {type: number, description: "All that the transport sent."}
        connection: {type: string, enum: [connected, connecting, disconnected, failed], description: The worst state of a connection to the relay in the interval.}
        responses: {type: number, description: "The relay's answers to connectivity checks, which browsers make every 2.5 to 5 s. Each proves that both directions worked."}
        unheard_ms: {type: number, description: "0 if anything came from the relay in the interval, and otherwise for how long nothing has."}
        hidden: {type: boolean, description: The app was in the background at some time in the interval.}
        last: {type: boolean, description: This is the session's final report.}
        sent:
          type: array
          maxItems: 256
          items:
            type: object
            required: [track, kind]
            properties:
              track: {$ref: "#/components/schemas/Id"}
              kind: {$ref: "#/components/schemas/Kind"}
              packets: {type: number}
              lost: {type: number, description: The packets that the relay says never came.}
              frames: {type: number, description: The frames that were encoded.}
              kbps: {type: number}
              limited: {type: string, enum: [none, bandwidth, cpu, other], description: "What held the encoder back."}
              muted: {type: boolean, description: "The user has it off."}
              was_muted: {type: boolean, description: "It was muted for some of the interval, though not at its end."}
              source_failed: {type: boolean, description: The device was lost or taken while the user had it on.}
        received:
          type: array
          maxItems: 256
          items:
            type: object
            required: [track, from, kind]
            properties:
              track: {$ref: "#/components/schemas/Id"}
              from: {$ref: "#/components/schemas/Id"}
              kind: {$ref: "#/components/schemas/Kind"}
              packets: {type: number}
              lost: {type: number, description: "It may be negative."}
              jitter_ms: {type: number}
              frames_received: {type: number}
              frames_decoded: {type: number}
              freezes: {type: number, description: "A freeze or a pause is booked in the interval in which it ends."}
              freeze_ms: {type: number, description: "Their length, which may therefore exceed `dur`."}
              concealed_ms: {type: number, description: "Audio that the decoder invented as sound."}
              silent_concealed_ms: {type: number, description: "Audio that the decoder invented as silence."}
              paused: {type: boolean, description: "The app chose not to receive it."}
              was_paused: {type: boolean, description: "It was paused for some of the interval, though not at its end."}
              unplayed: {type: boolean, description: "Packets of speech came, and the device had stopped playing sound."}
              sender_muted: {type: boolean, description: "For all the app knew, its sender had it off for some of the interval. It excuses the silence only of a sender who does not report."}

    Side: {type: string, description: "`none` means that the reports show no episode, and `inconclusive` that they cannot tell. Only an incident's can be `cohort`.", enum: [sender, relay, viewer, none, inconclusive, cohort]}
    Blame:
      type: object
      required: [side]
      properties:
        side: {$ref: "#/components/schemas/Side"}
        cause: {type: string, enum: [uplink, downlink, device, relay], description: "A sender's is `uplink` or `device`, and a viewer's is `downlink` or `device`."}
        culprit: {type: string, description: "A participant's id, or a relay's."}
    Finding:
      allOf:
        - $ref: "#/components/schemas/Blame"
        - type: object
          required: [sentence, affected, compared]
          properties:
            sentence: {type: string}
            start: {$ref: "#/components/schemas/Time"}
            end: {$ref: "#/components/schemas/Time"}
            compared: {type: integer, description: The sessions whose reports on the same streams were compared.}
            affected: {type: integer, description: Those of them that were hit.}
    Episode:
      description: A stretch in which one person, or their audience, lost picture or speech.
      type: object
      required: [start, end]
      properties:
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        lost_ms: {type: integer}
        senders: {type: array, items: {type: string}}
        blame: {$ref: "#/components/schemas/Blame"}
        cohort: {type: object, description: "In `other_episodes`, the `cohort` that a verdict on this episode has."}
        incident: {type: string, description: The id of that cohort's incident.}
    SharedEpisode:
      allOf:
        - $ref: "#/components/schemas/Finding"
        - type: object
          properties:
            rule: {type: string}
            senders: {type: array, items: {type: string}}
            panel: {type: integer, description: "Set on a timeline if only one viewer in so many was compared, as in a verdict. `affected` and `compared` are then the panel's."}
    Cost:
      type: object
      required: [affected_sessions, lost_ms]
      properties:
        affected_sessions: {type: integer, description: The sessions that lost time.}
        lost_ms: {type: integer, format: int64, description: "The time in which picture or speech was missing or broke up, summed over sessions."}
    Totals:
      allOf:
        - $ref: "#/components/schemas/Cost"
        - type: object
          required: [sessions, watched_ms]
          properties:
            sessions: {type: integer, description: The sessions that reported in the span.}
            watched_ms: {type: integer, format: int64, description: The time in which they took in any stream.}
    Summary:
      description: |
        `unshared` is what was lost outside the shared episodes, and adds up with them to `lost_ms`. Up to 16 tags are listed, each with the totals of the `rest` of the sessions.
        A tag with over 20,000 values has `too_many_values`, and lists none. `steps` has about 240 equal steps, for a chart.
      allOf:
        - $ref: "#/components/schemas/Totals"
        - type: object
          required: [room, from, to, status, watermark, people, affected, reports, expected, episodes, unshared, tags, steps]
          properties:
            room: {type: string}
            from: {$ref: "#/components/schemas/Time"}
            to: {$ref: "#/components/schemas/Time"}
            cut_from: {allOf: [{$ref: "#/components/schemas/Span"}], description: "All the room's time that was asked for, if the summary covers only 4 hours of it, or leaves out what is expiring."}
            status: {type: string, enum: [provisional, final, revised]}
            watermark: {type: integer, format: int64}
            people: {type: integer, description: The participants who reported in the span.}
            affected: {type: integer, description: Those of them who lost time.}
            reports: {type: integer}
            expected: {type: integer, description: The reports and an estimate of those still owed.}
            episodes: {type: array, items: {allOf: [{$ref: "#/components/schemas/SharedEpisode"}, {$ref: "#/components/schemas/Cost"}]}}
            unshared: {$ref: "#/components/schemas/Cost"}
            estimated: {type: boolean, description: Too many sessions were in trouble to read the reports of each. Some are taken to have lost what others with the same signs did.}
            other_rooms_missing: {type: boolean}
            tags:
              type: array
              items:
                type: object
                required: [tag, values, rest]
                properties:
                  tag: {type: string}
                  values:
                    type: array
                    description: The 50 that differ most from the room, the worst first.
                    items: {allOf: [{$ref: "#/components/schemas/Totals"}, {type: object, required: [value], properties: {value: {type: string}}}]}
                  more_values: {type: integer}
                  rest: {$ref: "#/components/schemas/Totals"}
                  too_many_values: {type: boolean}
            more_tags: {type: integer}
            steps:
              type: object
              required: [from, to, step, watched_ms, lost_ms]
              properties:
                from: {type: integer, format: int64}
                to: {type: integer, format: int64}
                step: {type: integer, format: int64}
                watched_ms: {type: array, items: {type: integer, format: int64}}
                lost_ms: {type: array, items: {type: integer, format: int64}}
    Incident:
      description: |
        One shared fault. It is also the `data` of a webhook's post. It expires with the reports.
        Its id stays while its start stays in the same 5 s. Otherwise it is withdrawn, and another opens.
        Erasing a room erases its incidents, and the webhook hears that the open ones are withdrawn, without the room or the culprit.

        A cohort's `cause` is `device` if video arrived and was not shown, `downlink` if what the members sent got through, `uplink` if only that was lost, and otherwise absent.
      allOf:
        - $ref: "#/components/schemas/Blame"
        - type: object
          required: [id, start, rooms, affected, compared, status, sentence]
          properties:
            id: {type: string}
            room: {type: string, description: Set for a sender's.}
            tag: {type: string, description: "Set for a cohort's, with `value`, in place of `culprit`."}
            value: {type: string}
            lost: {type: string, description: What most of a cohort's members lost., enum: [audio, video, audio and video, audio or video]}
            start: {$ref: "#/components/schemas/Time"}
            end: {type: integer, format: int64, description: Absent while it lasts.}
            rooms: {type: integer, description: The rooms that were hit.}
            affected: {type: integer}
            compared: {type: integer}
            estimated: {type: boolean, description: "True if `affected` and `compared` are scaled up from the panel of a large room. Only an incident that lasts can have it."}
            status: {type: string, enum: [provisional, final, revised]}
            sentence: {type: string}
    Party:
      type: object
      properties: {participant: {type: string}, name: {type: string}, relay: {type: string}, state: {$ref: "#/components/schemas/PartState"}}
    PartState: {type: string, enum: [faulty, suspect, cleared, unknown]}
    Verdict:
      description: |
        A verdict reads the reports that end from 120 s before `from` to 30 s after `to`, with each one that was acknowledged before the question.
        `start` and `end` are those of the episode that was judged, in corrected time.
        For one room, participant, span and `rules_version`, all final answers have the same digest, and none after them is provisional.
      allOf:
        - $ref: "#/components/schemas/Finding"
        - type: object
          required: [status, watermark, coverage, witness_count, witnesses, rules_version, digest]
          properties:
            status: {type: string, enum: [provisional, final, revised]}
            watermark: {$ref: "#/components/schemas/Time"}
            coverage:
              description: "`reports` counts the room's saved reports that end in the span, `expected` adds an estimate of those that are owed, and `missing_sessions` is how many sessions owe some."
              type: object
              required: [reports, expected, missing_sessions]
              properties: {reports: {type: integer}, expected: {type: integer}, missing_sessions: {type: integer}}
            panel: {type: integer, description: "Set if only one viewer in so many was compared, as in a room of over 65,536. `affected`, `compared` and `witnesses` are then the panel's."}
            everybody:
              description: With `panel`, whom a sender's or a relay's fault hit in the whole room. It is an estimate while it is provisional, and is not in the digest.
              type: object
              required: [affected, compared, status]
              properties: {affected: {type: integer}, compared: {type: integer}, status: {type: string, enum: [provisional, final, revised]}}
            late: {type: integer, description: The reports and sessions for this time that were saved behind the watermark.}
            waiting:
              description: What keeps the verdict provisional. The watermark has to pass `until`, and `sessions` is how many owe reports before then. `people` has the first five, with the complainant, hosts and speakers first.
              type: object
              properties:
                until: {$ref: "#/components/schemas/Time"}
                sessions: {type: integer}
                people: {type: array, items: {type: object, properties: {session: {type: string}, participant: {type: string}, name: {type: string}}}}
                relays: {type: array, description: Those whose other rooms it reads and whose watermarks have not passed., items: {type: string}}
            incident: {type: string, description: The id of the incident that blames the same culprit at the same time. It is not in the digest.}
            cohort:
              description: Who shared the fault, if it was a cohort's. It has its incident's status, and is not in the digest.
              type: object
              required: [tag, value, affected, compared, rooms, status]
              properties:
                tag: {type: string}
                value: {type: string}
                affected: {type: integer}
                compared: {type: integer}
                rooms: {type: integer}
                status: {type: string, enum: [provisional, final, revised]}
            observations:
              description: What the reports show about the person beside episodes, the gravest first. They are not in the digest. `side` and `culprit` are set where the reports show them.
              type: array
              items:
                type: object
                required: [kind, start, end, sentence]
                properties:
                  kind: {type: string, enum: [never-connected, no-reports, rejoined, removed, sender-absent, muted, not-sending, not-forwarded, silent-microphone, not-played, delay, meanwhile]}
                  start: {$ref: "#/components/schemas/Time"}
                  end: {$ref: "#/components/schemas/Time"}
                  sentence: {type: string}
                  side: {type: string, enum: [sender, relay, viewer]}
                  culprit: {type: string}
            unmeasured: {type: string, description: "What the complaint is about and the reports do not measure, in words. With it, the side `none` is no all-clear."}
            too_early: {type: boolean, description: "The side is `none` only because the reports of an earlier session are still awaited. It is no all-clear."}
            earlier:
              description: On a revised verdict, the final one that was given before, if it had another digest. After a name in the room is erased, its sentence is a stock one.
              allOf:
                - $ref: "#/components/schemas/Finding"
                - {type: object, required: [issued_at, digest], properties: {issued_at: {$ref: "#/components/schemas/Time"}, digest: {type: string}}}
            reading:
              description: The question, as it was understood.
              allOf:
                - $ref: "#/components/schemas/Span"
                - type: object
                  properties:
                    text: {type: string}
                    room: {type: string}
                    participant: {type: string}
                    name: {type: string}
                    tz: {type: string}
                    culprit: {type: string}
                    complaint: {$ref: "#/components/schemas/Complaint"}
                    complaints: {type: array, description: "All of them, if the ticket has several.", items: {$ref: "#/components/schemas/Complaint"}}
                    other_times:
                      description: For free text, what the person lost as a viewer in the same room at other times, so that a misread time shows. It is outside the digest.
                      type: object
                      required: [episodes, searched]
                      properties:
                        episodes:
                          description: In order of time. To judge one, ask for the verdict on its `start` and `end`.
                          type: array
                          items:
                            type: object
                            required: [start, end, text]
                            properties: {start: {$ref: "#/components/schemas/Time"}, end: {$ref: "#/components/schemas/Time"}, text: {type: string}}
                        searched: {description: The parts of their stays that were looked at., type: array, items: {$ref: "#/components/schemas/Span"}}
                        incomplete: {type: boolean, description: Those parts may have more episodes.}
            witness_count: {type: integer}
            witnesses:
              description: The sessions whose reports were used, in order of `session`. These are the first 100, or all with `witnesses=all`.
              type: array
              items:
                type: object
                required: [session, participant, affected]
                properties:
                  session: {type: string}
                  participant: {type: string}
                  affected: {type: boolean}
                  other_room: {type: boolean, description: "Another room on the same relay, as a whole. Its ids are opaque."}
                  not_compared: {type: boolean, description: "A sender, or a session whose link was read, that is not among the compared."}
            rules_version: {type: integer}
            digest: {type: string, description: A hash of the finding and its witnesses. It does not depend on when or where one asks.}
            rule: {type: string, description: "The rule that decided. `docs/reference/rules.md` explains each."}
            branch: {type: string, description: The row of the rule table that led to the rule.}
            suspects: {type: array, description: The culprits that an inconclusive verdict cannot tell apart., items: {$ref: "#/components/schemas/Blame"}}
            missing: {type: string, description: What would tell them apart.}
            figures:
              type: array
              items: {type: object, properties: {name: {type: string}, label: {type: string}, value: {type: integer}, unit: {type: string}}}
            ruled_out:
              type: array
              items: {type: object, properties: {side: {$ref: "#/components/schemas/Side"}, reason: {type: string}}}
            other_episodes: {type: array, items: {$ref: "#/components/schemas/Episode"}}
            advice: {type: string, description: One line for the agent.}
            reply: {type: string, description: "For the customer. It names no other viewer, and says so if it may still change."}
            picture:
              type: object
              properties:
                sender: {$ref: "#/components/schemas/Party"}
                viewer: {$ref: "#/components/schemas/Party"}
                relays:
                  type: array
                  items:
                    type: object
                    properties: {relay: {type: string}, affected: {type: integer}, compared: {type: integer}, state: {$ref: "#/components/schemas/PartState"}}

    Counts: {type: array, items: {type: integer}}
    Numbers: {type: array, description: An unknown number is null., items: {type: number, nullable: true}}
    Grid:
      description: |
        Each column is an array with one value for each `step`, which is in ms. The span is widened to multiples of the step, so panning changes no value.
      allOf:
        - $ref: "#/components/schemas/Span"
        - {type: object, required: [room, step], properties: {room: {type: string}, step: {type: integer}}}
    Audience:
      description: |
        These count sessions at some time in each step. `watching` reported on the track, and where that is 0 nothing is known.
        `quiet` got nothing while the sender had the track off, or gave no report to say.

        `hit` lost picture or speech in an episode, or in their first or last two reports, apart from the wait for a first picture. A session is hit in a step just when its own `lost_ms` is above 0.
        A verdict's `affected` counts those who were hit for most of what they saw of its episode, so it need not be the count of any one second.

        In a timeline, `missing` estimates how many of the reports that the room lacks in a step are those of these viewers. It is left out if there are none.
        Reports that were already missing when the span began are shared among all rows.
      type: object
      required: [watching, hit]
      properties:
        watching: {$ref: "#/components/schemas/Counts"}
        hit: {$ref: "#/components/schemas/Counts"}
        quiet: {$ref: "#/components/schemas/Counts"}
        missing: {$ref: "#/components/schemas/Counts"}
    Relays:
      description: |
        The audience on each of the 256 most watched relays. A track has this only with `by=relay` and in a moment.
        With `by=relay`, fewer relays are listed if their tracks would have over 3.7 million steps in all.
      type: array
      items: {allOf: [{$ref: "#/components/schemas/Audience"}, {type: object, properties: {relay: {type: string}}}]}
    Uplink:
      description: |
        One session's own account of its connection, with the first 256 `relays` that it was on. In each step, `uplink_kbps` is the lowest and `rtt_ms` the highest, and `packets` and `lost` are sums over the tracks that it sent.
        `limited`, `muted` and `hidden` count its reports with an encoder held back, a track muted, and the app in the background.
      type: object
      properties:
        session: {type: string}
        participant: {type: string}
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        relays: {type: array, items: {type: string}}
        reports: {$ref: "#/components/schemas/Counts"}
        uplink_kbps: {$ref: "#/components/schemas/Numbers"}
        rtt_ms: {$ref: "#/components/schemas/Numbers"}
        packets: {$ref: "#/components/schemas/Numbers"}
        lost: {$ref: "#/components/schemas/Numbers"}
        limited: {$ref: "#/components/schemas/Counts"}
        muted: {$ref: "#/components/schemas/Counts"}
        hidden: {$ref: "#/components/schemas/Counts"}
        "off": {type: object, description: "For each of up to 256 tracks, the spans in which it was off.", additionalProperties: {type: array, items: {$ref: "#/components/schemas/Span"}}}
    Watchers:
      type: array
      description: The first 100 at most, by session.
      items:
        type: object
        properties:
          session: {type: string}
          participant: {type: string}
          name: {type: string}
          relay: {type: string}
          tracks: {type: array, items: {type: string}, description: Those that it lost.}
    RoomSteps:
      description: |
        `reports` counts the saved reports that end in each step, and `expected` adds an estimate of those that are owed. `present`, `joins` and `leaves` count sessions, and one that crashed is present until its `left_at`.
        `tracks` has the 48 most watched, and `senders` has the sessions that sent them. `everyone` and `relays` are the audiences of any track.
      allOf:
        - $ref: "#/components/schemas/Grid"
        - type: object
          required: [watermark, reports, expected, everyone, estimated, tracks, relays, senders]
          properties:
            everyone: {$ref: "#/components/schemas/Audience"}
            estimated: {type: boolean, description: "The room is too large to be counted session by session: it has over 4,096 sessions, 1,200 tracks watched at once, 600,000 seconds of tracks or 1,200,000 of reports. Each audience is then that of the step's worst second. A relay has the track that fared worst on it, and `everyone` is the sum of the relays. In a long span of a very large room, the milder steps have their average."}
            watermark: {$ref: "#/components/schemas/Time"}
            reports: {$ref: "#/components/schemas/Counts"}
            expected: {$ref: "#/components/schemas/Counts"}
            present: {$ref: "#/components/schemas/Counts"}
            joins: {$ref: "#/components/schemas/Counts"}
            leaves: {$ref: "#/components/schemas/Counts"}
            tracks:
              type: array
              items:
                allOf:
                  - $ref: "#/components/schemas/Audience"
                  - type: object
                    properties:
                      track: {type: string}
                      from: {type: string}
                      name: {type: string}
                      kind: {$ref: "#/components/schemas/Kind"}
                      relays: {$ref: "#/components/schemas/Relays"}
            more_tracks: {type: integer, description: The tracks that were left out.}
            more_relays: {type: integer, description: The relays that were left out.}
            relays: {$ref: "#/components/schemas/Relays"}
            senders: {type: array, items: {$ref: "#/components/schemas/Uplink"}}
    Timeline:
      allOf:
        - $ref: "#/components/schemas/RoomSteps"
        - type: object
          required: [extent, episodes]
          properties:
            extent: {$ref: "#/components/schemas/Span"}
            episodes: {type: array, items: {$ref: "#/components/schemas/SharedEpisode"}}
            other_rooms_missing: {type: boolean, description: "Other rooms on the relays were out of reach or have expired, so an episode may be absent or lack its blame."}
            episodes_omitted: {type: boolean, description: Finding the episodes would have held up the rest. Ask for them alone.}
            person: {$ref: "#/components/schemas/Person"}
    Person:
      description: |
        `status` is that of a verdict on the same span that reads no other room. `lost_ms` is the picture or speech that the person lost on their worst stream, and `episodes` are their losses as a viewer, unjudged.
        `stays` has each of their sessions. `missing_ms` is the time in each step on which their reports are missing, and is absent if there is none.
      allOf:
        - $ref: "#/components/schemas/Grid"
        - type: object
          required: [participant, status, watermark, reports, lost_ms, streams]
          properties:
            status: {type: string, enum: [provisional, final, revised]}
            watermark: {$ref: "#/components/schemas/Time"}
            participant: {type: string}
            name: {type: string}
            role: {$ref: "#/components/schemas/Role"}
            stays:
              type: array
              items: {type: object, properties: {session: {type: string}, joined_at: {$ref: "#/components/schemas/Time"}, left_at: {$ref: "#/components/schemas/Time"}}}
            reports: {$ref: "#/components/schemas/Counts"}
            missing_ms: {$ref: "#/components/schemas/Counts"}
            lost_ms: {$ref: "#/components/schemas/Numbers"}
            streams:
              type: array
              items:
                type: object
                properties:
                  session: {type: string}
                  track: {type: string}
                  from: {type: string}
                  kind: {$ref: "#/components/schemas/Kind"}
                  lost_ms: {$ref: "#/components/schemas/Numbers"}
                  packets: {$ref: "#/components/schemas/Numbers"}
                  lost: {$ref: "#/components/schemas/Numbers"}
                  frames_decoded: {$ref: "#/components/schemas/Numbers"}
                  jitter_ms: {$ref: "#/components/schemas/Numbers"}
            sessions: {type: array, items: {$ref: "#/components/schemas/Uplink"}}
            episodes: {type: array, items: {$ref: "#/components/schemas/Episode"}}

    Status:
      type: object
      required: [release, cluster, nodes, shards]
      properties:
        release: {type: string, description: The version of the process that answered.}
        cluster: {type: string}
        map_version: {type: integer}
        cluster_version: {type: integer, description: "It rises once every process runs a release that knows the next one, and is 6 for release 4.0.0 and 7 for 5.0.0."}
        settings:
          type: object
          properties:
            retention_ms: {type: integer}
            lateness_ms: {type: integer}
            lane_size: {type: integer}
        nodes:
          type: array
          items:
            type: object
            properties:
              id: {type: integer}
              addr: {type: string}
              zone: {type: string}
              state: {type: string, description: "active, draining or removing."}
              reachable: {type: boolean}
              ready: {type: boolean}
              problem: {type: string}
              clock_trusted: {type: boolean}
              clock_offset_ms: {type: integer}
              copies: {type: integer}
              leads: {type: integer}
              log_bytes: {type: integer}
              load_percent: {type: integer, description: "Its shards' load, where the mean node has 100."}
              speed_percent: {type: integer, description: "How much of the CPU that it wanted it has got in the last 14 s. It is left out until that has been measured."}
              slow: {type: boolean, description: "It gets far less CPU than the other nodes, so they lead its shards and answer its tickets."}
              warnings: {type: array, items: {type: string}, description: "What to put right, such as a flag that the cluster's settings overrule."}
              needs_vouch: {type: boolean, description: It has restarted and cannot prove that its disk is current.}
              lost_data: {type: boolean, description: "It also knows that it has lost data, so a vouch needs accept_loss."}
              relies_on: {type: array, items: {type: string}, description: "The absent nodes that a vouch for it must name as stopped."}
              other_cluster: {type: boolean, description: "A node of another cluster answers at its address, as after a restore. A vouch for any node then needs accept_loss."}
              halted_copies: {type: integer, description: The copies that a panic has stopped.}
              failing: {type: boolean, description: "Some of its work fails, as on the archive, a seal or the audit log. Its warnings say which."}
        trial: {type: boolean, description: The cluster is a trial restore.}
        directory_leaderless: {type: boolean}
        directory_moving: {type: boolean}
        shards:
          type: array
          items:
            type: object
            properties:
              shard: {type: integer}
              leader: {type: string}
              term: {type: integer}
              applied: {type: integer}
              replicas: {type: array, items: {type: string}}
              current: {type: integer, description: The copies that follow the leader closely.}
              moving: {type: boolean}
              bytes_per_second: {type: integer, description: How fast its log has grown of late.}
