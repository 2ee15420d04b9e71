# Shared faults had verdicts and no incident

**How it showed.** Tickets said "Host's device: 125 of 125 viewers lost the host's video", while the room had no shared episode and no incident.
A relay that failed 22 of its 36 rooms had no incident, so no webhook was told. On two seeds of every simulated kind, 23 of 391 faults that verdicts blamed had none.

**Cause.** Slices were noted, and rooms searched, only by what viewers book, and a camera that slows down evenly books nothing. A relay needed two thirds of its rooms.

**Fix.** A sender's own report of a starved or dead device notes its slice, from cluster version 3. So does speech that all came, but too late. The search for a room's episodes reads every camera's sender.
A third of a relay's rooms make an incident, if the three worst hit blame that relay.

The episode of a picture that was never made counts all who took it in, as its verdicts do. One had 2 of 2 where they had 4 of 4, and so no incident.

**Tried.** The third alone. It gave two false incidents in an hour of the wide mix, among 53. A relay's rooms are also hit when their senders' relay fails.

**Tests.** `TestASendersFaultThatOnlyTheirOwnReportsShowIsAnIncident`, `TestAFaultOfHalfOfARelaysRoomsIsAnIncident`, `TestARelayHasNoIncidentForTheRoomsThatAnothersFailureHits`,
`TestSpeechThatOnlyComesLateIsAnIncident`, `TestAStalledEncodersEpisodeCountsAllWhomItsVerdictsCount`, and `TestVerdictsAgreeWithEpisodesIncidentsAndRelayPages`, which now demands an incident for a sender's device too.

**Left.** On five seeds, 17 of 886 have none. In 16, a relay failed a few rooms or one stream, mostly on a link, which is not the fault "over all its rooms" of the contract.
Finding those would have each relay's slice judge all its rooms. The other, a sender's uplink that failed during their relay's overload, [now has one](coinciding-faults.md).

**Cost.** A sender's rows are decoded as they are saved. A room whose camera stays slow has each slice judged, and a search reads up to 64 senders where it read only those who were lost.
