# A fast clock kept other rooms' expired reports on the disks

**Found by** an independent test of the write path.

**How it showed.** A phone whose clock was a year ahead sent half an hour of reports. Ten other rooms that were sealed in the same file expired, and stayed.

**Cause.** A segment was kept until the median of its blocks had expired. Each 32 s of marks is a block, so one session could supply most of them.

**Fix.** The median is that of the bytes, and a block that ends over five minutes after the present has no say in it. Nor is one waited for that ends so long after the block before it, as an independent test of the first fix showed that a clock 55 minutes ahead still held the others. No segment is due more than a day after the present, so those that an earlier release has put off are looked at again.

**Test.** `TestAFastClockKeepsNoOtherLanesBlocksOnTheDisk`.

**What is left.** A session that has most of a segment's bytes, and whose clock is ahead by less than the retention, keeps the others for that much longer. The reports of its own lane share its blocks.
