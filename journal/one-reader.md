# One reader of loss

## A question for a larger machine

Does a summary of a million viewers stay within its 15 s once lanes read reports, and not only windows? A recording in memory cannot tell: it has no blocks to decode, and holds no more than 60,000. One machine of 32 cores can.
