# A sender's second device spoke for the first

**How it showed.** An experiment's host had a second tab or a phone in the room, in Chromium. With its tracks off, every viewer's freeze was a final "no episode". With tracks of its own, the host's uplink fault was blamed on the relay in half of the rooms.

**Cause.** A stream counted as off when any session with its id had it off. A sender's account of an episode was that of the session with the most reports then, whatever it sent.

**Fix.** A stream is off only while no session has it on. A session whose reports stop keeps it on until another takes over.
An episode is held against the sessions that had its streams on as it began. One that was off throughout, beside one that was on, is not read as a sender at all.

**Tests.** The cases `second-tab-off-hosts-uplink`, `second-tab-off-viewers-line` and `second-device-sends-too`.

**Cost.** None was seen.

**Found with it.** Without the sender's `lost`, the last case blamed the relay: Chromium kept its bitrate through 45% loss, and a picture that stood still passed for an outage. A steady bitrate now clears a sender only in an outage that no packets show to be partial.

## What that fix broke

An experiment found that a host who turned the watched device's camera off got the relay blamed, if another session had one on under the same id. With both on, the order of their ids still chose whose uplink was read.
No report says which device the viewers watch. So a silence that begins with one device's switch, or before all that is read, is `maybe-switched-off`. If only one of two had trouble, the verdict names the uplink and the relay.
The tests are the case `second-device-on-camera-off` and the rooms in `testdata/scripted`. Release 3.0.0 said "no episode" of the first kind, and rightly.

## Several tabs of one viewer

The same experiment opened five tabs on one bad line, and they convicted the relay, as witnesses are counted by session.
If a relay is blamed on up to 12 sessions, the rules now sample them and count each person once. That costs such a ticket up to two rounds.
The tests are the three rooms in `testdata/scripted` with tabs in their names. Thirteen tabs still count as thirteen.
