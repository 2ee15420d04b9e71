# Paused tiles hid a slow encoder, and a wait for a key frame counted

**Who found it.** An independent test of the fixes for mutes.

**How it showed.** If all viewers paused a speaker's tile for 4 s of her encoder's 15, her own ticket had no episode. If they all resumed it and waited 3 s for a key frame, it had one.

**Cause.** An audience's episode needed a witness, and nobody who missed a quarter of it was one. The wait after a pause was excused for 2.5 s, and only after a pause of 4 s.

**Fix.** Frames that were never made need only have been in view for some seconds. A picture that many take up may wait the whole 4 s, however brief the pause was.

**Test.** `TestABriefPauseOfHerTileDoesNotHideASpeakersSlowEncoder`, `TestAnAudiencesWaitForAKeyFrameIsNoEpisodeOfTheSenders`.

**Cost.** A real wait of up to 4 s for a picture is excused after any pause that many viewers share.
