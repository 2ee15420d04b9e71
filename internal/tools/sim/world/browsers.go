package world

// CommonlyLacked has the fields that each of the common browsers other than Chromium lacks.
var CommonlyLacked = []Fields{
	Limited,
	FreezeCounters | Limited | FramesReceived,
	FreezeCounters | SilentConcealment,
}
