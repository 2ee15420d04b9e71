# A firm's tax number was taken for the room

**Found by** a rerun of an independent test of the help desks.

**How it showed.** A mail that named no room ended in "Acme Ltd, VAT no. GB123456789". It was asked back with "There is no room GB123456789", and the desk gave it no note.

**Cause.** With no sign-off above it, a footer is no signature, and any code in it may be a room.

**Fix.** The numbers of tax offices, registers and banks are references, as those of orders are. The full stop of "no." ends no sentence before a code.

**Test.** `TestAFirmsNumbersAreNoRoom`.

**Cost.** None that was measured.

**What failed, or is left.** This is a list of words. A number under any other label still brings a question, which offers the person's rooms, since it may be a room that was mistyped.
