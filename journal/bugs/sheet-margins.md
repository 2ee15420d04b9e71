# A sheet's footer, title and second person were passed over

**How it showed.** `ask` read times in `--tz` under a footer `All times are in UTC,` as a spreadsheet saves it, and under "Created (Pacific)".
"Yesterday" counted from now below "Tickets of 2 January 2027". With `--column "name=Affected user"`, the requester's id still chose the person.

**Cause.** A footer was a row of one cell, and spreadsheets pad rows. Titles were searched only for zones. Ids override names.

**Fix.** Each of these stops the run or the row, and says which `--column` settles it. So does a Student column that differs from the requester.

**Test.** `TestWhatASheetSaysBesideItsTicketsIsNotPassedOver`.

**Left.** A column of countries is not taken for one of zones.

**Cost.** More sheets need `--column`.
