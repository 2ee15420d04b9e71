# The Go client took a report that the server rejects

**How it showed.** After one report with a number beyond `MaxNum`, or a flag that is neither true nor false, 2 of 13 good reports were saved.

**Cause.** `Report.Validate` left those two checks to the JSON reader, which a Go program does not pass through. The server refused the row, and that ends the session.

**Fix.** `Validate` checks every number's form and range, and the report's own flags. `Report` refuses such a report, which takes no seq.

**Test.** `TestOneReportThatAServerWouldRefuseCostsNoOthers` in `client`.

**Cost.** One more pass over a report's numbers wherever it is validated.
