# `ask` passed over a sheet's column of rooms

**How it showed.** An experiment's sheet had "Room number" or "Meeting ID". The ticket went out with no room, and got a final verdict on the person's latest room.

**Cause.** Only two headings were a room's, and the check for unused columns knew days, zones and people alone.

**Fix.** "Room number" is read. Any other heading for a room or a meeting stops the run until `--column room=` says whether it counts, as its values may be titles. So does text in a sheet that seemed to have only subjects.

Three more experiments found headings that were missed, and others that hid a column of text. A heading is now read word by word, and a column is checked both as text and as rooms.

**Test.** The last rows of `TestASheetsDatesAndZonesAreUsedOrAskedAbout`.

**Cost.** Such sheets need one more flag.
