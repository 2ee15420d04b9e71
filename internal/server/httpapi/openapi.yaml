openapi: 3.0.3
info:
  title: Freezeframe
  version: "1"
  description: |
    Tells whose side a live video freeze was on. Any node or edge serves any route.
    Times are Unix milliseconds. Ids are up to 128 bytes of UTF-8, percent-encoded in paths.
    Unknown JSON fields are ignored, and answers may gain fields. Bodies may be sent with `Content-Encoding: gzip`.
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
      description: Safe to repeat. A repeat renews the tokens, and may add `left_at`. One with another `joined_at` or `participant` gets 409.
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
        default: {$ref: "#/components/responses/Error"}
  /v1/reports:
    post:
      tags: [reports]
      operationId: reports
      summary: Save one session's reports
      description: |
        200 acknowledges every report in the request. With an invalid one, none is saved and the 400 names it.
        After any other error, send the same again. The WebSocket at `/v1/stream` does the same for less.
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
                  description: Ranges [first, last] of seqs that the client has given up on.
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
      parameters:
        - {name: q, in: query, required: true, schema: {type: string, maxLength: 32768}, example: "Anna, room 7731, around 20:14"}
        - {name: tz, in: query, schema: {type: string, default: UTC}, example: Europe/Berlin}
        - {name: at, in: query, description: "When the ticket was written, in Unix milliseconds or ISO 8601. The default is now.", schema: {type: string}}
        - {name: participant, in: query, description: "Whom the ticket is about, whatever names it has.", schema: {type: string}}
        - {name: room, in: query, description: "The room, whatever rooms the ticket names.", schema: {type: string}}
        - {$ref: "#/components/parameters/witnesses"}
      responses:
        "200": {$ref: "#/components/responses/Verdict"}
        default: {$ref: "#/components/responses/Error"}
    post:
      tags: [tickets]
      operationId: ask_in_body
      summary: Judge a ticket in free text that is too long for an address, such as a whole mail
      parameters:
        - {$ref: "#/components/parameters/witnesses"}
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
        - {$ref: "#/components/parameters/witnesses"}
      responses:
        "200": {$ref: "#/components/responses/Verdict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/witnesses.csv:
    get:
      tags: [tickets]
      operationId: witnesses
      summary: Download all of a verdict's witnesses
      parameters:
        - {$ref: "#/components/parameters/room"}
        - {$ref: "#/components/parameters/participant"}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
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
      responses:
        "200": {$ref: "#/components/responses/Issued"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/issued/{id}:
    get:
      tags: [tickets]
      operationId: issued
      summary: Read a verdict exactly as it was issued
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
        - {name: life, in: query, description: "How long the link lasts, in ms.", schema: {type: integer, format: int64, default: 604800000, minimum: 60000, maximum: 2592000000}}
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
          description: The view as it was issued. It has no id or name but the customer's own name.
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
      parameters:
        - {$ref: "#/components/parameters/room"}
        - {$ref: "#/components/parameters/optionalFrom"}
        - {$ref: "#/components/parameters/optionalTo"}
        - {name: viewers, in: query, description: Also list the viewers' own episodes., schema: {type: boolean}}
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
                            - {type: object, required: [participant], properties: {participant: {type: string}, name: {type: string}}}
                      other_rooms_missing: {type: boolean, description: "Other rooms on the relays were out of reach or have expired, so an episode may be absent or lack its blame."}
                      viewers_omitted: {type: boolean, description: The room or the span is too large to list them.}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}/names:
    get:
      tags: [tickets]
      operationId: names
      summary: The name of everyone who has been in the room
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
      description: The span is at most 4 hours. An end that is left out is the room's own.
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
      description: If the export fails midway the connection is broken, so a body that ends cleanly is whole. It is gzipped if it is over 32 KiB and the request accepts that.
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
      security: [{operatorKey: []}]
      parameters:
        - {name: node, in: path, required: true, description: Its peer address., schema: {type: string}}
        - {name: action, in: path, required: true, schema: {type: string, enum: [drain, resume, remove, replace, vouch]}}
        - {name: accept_loss, in: query, description: "With vouch, for a node that has lost data: give up what only an absent node holds. Without it that gets 409.", schema: {type: boolean}}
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
        default: {$ref: "#/components/responses/Error"}
  /v1/backup:
    get:
      tags: [operations]
      operationId: backup
      summary: A backup with all that was acknowledged before the request
      security: [{operatorKey: []}]
      responses:
        "200": {description: The archive., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room}:
    delete:
      tags: [operations]
      operationId: erase_room
      summary: Erase a room's sessions, reports and issued verdicts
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
    backendKey: {type: http, scheme: bearer}
    agentKey: {type: http, scheme: bearer}
    operatorKey: {type: http, scheme: bearer}
    monitorKey: {type: http, scheme: bearer}
    sessionToken: {type: http, scheme: bearer}
    shareToken: {type: http, scheme: bearer}
    console: {type: apiKey, in: cookie, name: freezeframe_console}

  parameters:
    mapVersion: {name: map_version, in: query, description: "As /v1/status gave it just before. If the cluster has taken another change of settings or nodes since, this one gets 409. A vouch ignores it.", schema: {type: integer, minimum: 0}}
    room: {name: room, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    participant: {name: participant, in: query, required: true, schema: {$ref: "#/components/schemas/Id"}}
    from: {name: from, in: query, required: true, schema: {$ref: "#/components/schemas/Time"}}
    to: {name: to, in: query, required: true, description: Not included in the span., schema: {$ref: "#/components/schemas/Time"}}
    optionalFrom: {name: from, in: query, schema: {$ref: "#/components/schemas/Time"}}
    optionalTo: {name: to, in: query, description: Not included in the span., schema: {$ref: "#/components/schemas/Time"}}
    step: {name: step, in: query, description: "Whole seconds in milliseconds, for up to 3,600 steps.", schema: {type: integer}}
    witnesses: {name: witnesses, in: query, description: List every witness and not just the first 100., schema: {type: string, enum: [all]}}

  responses:
    Error:
      description: A refusal with its reason. 429 and 503 come with Retry-After.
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
                        clear: {type: boolean, description: "The person had no episode then, and that is final."}
              candidates: {$ref: "#/components/schemas/Candidates"}
    Verdict:
      description: The verdict.
      content: {application/json: {schema: {$ref: "#/components/schemas/Verdict"}}}
    Issued:
      description: The verdict, with the id under which it is kept as long as its room is.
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
    Role: {type: string, enum: [host, speaker, viewer]}
    Candidates:
      type: array
      items:
        type: object
        required: [participant]
        properties: {participant: {type: string}, name: {type: string}, role: {$ref: "#/components/schemas/Role"}}
    Session:
      description: One participant's stay in one room. A rejoin or a second device is a new session.
      type: object
      required: [session, participant]
      properties:
        session: {$ref: "#/components/schemas/Id"}
        participant: {$ref: "#/components/schemas/Id"}
        name: {type: string, maxLength: 256}
        role: {$ref: "#/components/schemas/Role"}
        joined_at: {type: integer, format: int64, description: On the backend's clock. The default is now.}
        left_at: {type: integer, format: int64, description: Nothing is owed after this time.}
        tags:
          description: What the session has in common with others, such as `network`, `app` and `country`. Keys and values have up to 128 bytes. The first registration's stand.
          type: object
          maxProperties: 8
          additionalProperties: {type: string, maxLength: 128}
        ip: {type: string, writeOnly: true, description: "With `--geoip`, the address becomes the tags `network` and `country`. It is never stored."}
    Report:
      description: One interval of one session. Counts are the change in the W3C getStats() counter. An absent number is unknown, not zero.
      type: object
      required: [seq, t]
      properties:
        seq: {type: integer, minimum: 0, maximum: 2147483647, description: "0, 1, 2, ... with no gaps."}
        t: {type: integer, format: int64, description: "The interval's end, on the client's clock."}
        dur: {type: number, default: 1000, minimum: 0, maximum: 3600000}
        clock:
          type: array
          maxItems: 4
          items:
            type: object
            required: [sent, server, received]
            properties: {sent: {type: integer, format: int64}, server: {type: integer, format: int64}, received: {type: integer, format: int64}}
        relay: {type: string, maxLength: 128}
        rtt_ms: {type: number}
        uplink_kbps: {type: number}
        connection: {type: string, enum: [connected, connecting, disconnected, failed], description: The worst state of a connection to the relay in the interval.}
        responses: {type: number, description: The relay's answers to connectivity checks.}
        unheard_ms: {type: number, description: "0 if anything came from the relay in the interval, and otherwise for how long nothing has."}
        hidden: {type: boolean, description: The app was in the background.}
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
              lost: {type: number}
              frames: {type: number}
              kbps: {type: number}
              limited: {type: string, enum: [none, bandwidth, cpu, other]}
              muted: {type: boolean}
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
              lost: {type: number}
              jitter_ms: {type: number}
              frames_received: {type: number}
              frames_decoded: {type: number}
              freezes: {type: number}
              freeze_ms: {type: number}
              concealed_ms: {type: number}
              silent_concealed_ms: {type: number}
              paused: {type: boolean}
              was_paused: {type: boolean, description: "It was paused for some of the interval, though not at its end."}
              unplayed: {type: boolean, description: "Packets of speech came, and the device had stopped playing sound."}

    Side: {type: string, description: Only an incident's can be `cohort`., enum: [sender, relay, viewer, none, inconclusive, cohort]}
    Blame:
      type: object
      required: [side]
      properties:
        side: {$ref: "#/components/schemas/Side"}
        cause: {type: string, enum: [uplink, downlink, device, relay]}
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
    SharedEpisode:
      allOf:
        - $ref: "#/components/schemas/Finding"
        - {type: object, properties: {rule: {type: string}, senders: {type: array, items: {type: string}}}}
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
      allOf:
        - $ref: "#/components/schemas/Totals"
        - type: object
          required: [room, from, to, status, watermark, people, affected, reports, expected, episodes, unshared, tags, steps]
          properties:
            room: {type: string}
            from: {$ref: "#/components/schemas/Time"}
            to: {$ref: "#/components/schemas/Time"}
            status: {type: string, enum: [provisional, final, revised]}
            watermark: {type: integer, format: int64}
            people: {type: integer, description: The participants who reported in the span.}
            affected: {type: integer, description: Those of them who lost time.}
            reports: {type: integer}
            expected: {type: integer, description: The reports and an estimate of those still owed.}
            episodes: {type: array, items: {allOf: [{$ref: "#/components/schemas/SharedEpisode"}, {$ref: "#/components/schemas/Cost"}]}}
            unshared: {$ref: "#/components/schemas/Cost"}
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
      description: One shared fault. It is also the `data` of a webhook's post.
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
            status: {type: string, enum: [provisional, final, revised]}
            sentence: {type: string}
    Party:
      type: object
      properties: {participant: {type: string}, name: {type: string}, relay: {type: string}, state: {$ref: "#/components/schemas/PartState"}}
    PartState: {type: string, enum: [faulty, suspect, cleared, unknown]}
    Verdict:
      allOf:
        - $ref: "#/components/schemas/Finding"
        - type: object
          required: [status, watermark, coverage, witness_count, witnesses, rules_version, digest]
          properties:
            status: {type: string, enum: [provisional, final, revised]}
            watermark: {$ref: "#/components/schemas/Time"}
            coverage:
              type: object
              required: [reports, expected, missing_sessions]
              properties: {reports: {type: integer}, expected: {type: integer}, missing_sessions: {type: integer}}
            late: {type: integer, description: The reports and sessions for this time that were saved behind the watermark.}
            waiting:
              description: What keeps the verdict provisional.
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
            earlier:
              description: On a revised verdict, the final one that was given before, if it had another digest.
              allOf:
                - $ref: "#/components/schemas/Finding"
                - {type: object, required: [issued_at, digest], properties: {issued_at: {$ref: "#/components/schemas/Time"}, digest: {type: string}}}
            reading:
              description: The question, as it was understood.
              allOf:
                - $ref: "#/components/schemas/Span"
                - type: object
                  properties: {text: {type: string}, room: {type: string}, participant: {type: string}, name: {type: string}, tz: {type: string}}
            witness_count: {type: integer}
            witnesses:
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
            rule: {type: string}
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
            reply: {type: string, description: For the customer. It names no other viewer.}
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
      allOf:
        - $ref: "#/components/schemas/Span"
        - {type: object, required: [room, step], properties: {room: {type: string}, step: {type: integer}}}
    Audience:
      description: Viewers in each step's worst second. Where watching is 0, nothing is known.
      type: object
      required: [watching, hit]
      properties: {watching: {$ref: "#/components/schemas/Counts"}, hit: {$ref: "#/components/schemas/Counts"}}
    Relays:
      description: Of a track, its audience on each relay. Of the room, in each step, that of the track that fared worst there.
      type: array
      items: {allOf: [{$ref: "#/components/schemas/Audience"}, {type: object, properties: {relay: {type: string}}}]}
    Uplink:
      description: One session's own account of its connection.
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
      allOf:
        - $ref: "#/components/schemas/Grid"
        - type: object
          required: [watermark, reports, expected, everyone, estimated, tracks, relays, senders]
          properties:
            everyone: {$ref: "#/components/schemas/Audience"}
            estimated: {type: boolean, description: "The room is too large to be counted session by session, so each audience is an estimate."}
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
        cluster_version: {type: integer, description: "1 while any process may run release 1.0.0, 2 while any may run 2.0.0, and then 3."}
        settings:
          type: object
          description: Absent at cluster version 1.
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
              warnings: {type: array, items: {type: string}, description: "What to put right, such as a flag that the cluster's settings overrule."}
              needs_vouch: {type: boolean, description: It has restarted and cannot prove that its disk is current.}
              lost_data: {type: boolean, description: "It also knows that it has lost data, so a vouch needs accept_loss."}
              other_cluster: {type: boolean, description: "A node of another cluster answers at its address, as after a restore. A vouch for any node then needs accept_loss."}
              halted_copies: {type: integer, description: The copies that a panic has stopped.}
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
