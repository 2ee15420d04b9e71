# A sender's second device spoke for the first

**How it showed.** A tester's host had a second tab or a phone in the room, in Chromium. With its tracks off, every viewer's freeze was a final "no episode". With tracks of its own, the host's uplink fault was blamed on the relay in half of the rooms.

**Cause.** A stream counted as off when any session with its id had it off. A sender's account of an episode was that of the session with the most reports then, whatever it sent.

**Fix.** A stream is off only while no session has it on. A session whose reports stop keeps it on until another takes over.
An episode is held against the sessions that had its streams on as it began. One that was off throughout, beside one that was on, is not read as a sender at all.

**Tests.** The cases `second-tab-off-hosts-uplink`, `second-tab-off-viewers-line` and `second-device-sends-too`.

**Cost.** None was seen.

**Found with it.** Without the sender's `lost`, the last case blamed the relay: Chromium kept its bitrate through 45% loss, and a picture that stood still passed for an outage. A steady bitrate now clears a sender only in an outage that no packets show to be partial.
