package votes

import "os"

// Design chooses, for a comparison, how other rooms' evidence is kept: "off", "panel", or else sums.
// With "sums" alone no incidents are judged.
var Design = os.Getenv("FREEZEFRAME_EVIDENCE")

var panel, noIncidents = Design == "panel", Design != ""
