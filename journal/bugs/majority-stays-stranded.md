# Two healthy nodes wait for a third that held an anchor

An independent test of the write path paused node A for 70 s, and killed C as A went on. A and B reached each other and had never restarted, yet no shard got a leader. The same happens after a cut, and whenever C goes between A's 60th second of absence and its return.

**Cause.** B has [anchored](../anchors.md) itself to C, and ignores A until C releases it.

**This is fixed where C is stopped, and open where C dies.**

## A holder that is stopped

A holder that got SIGTERM took its holds with it in silence. It now releases its peers as the last step of its stop, once its own anchor is held. Dropping a hold is always safe, and 5.0.0 knows the message.

`TestAHolderThatIsStoppedStrandsNobody` failed on all of 80 seeds without that. It goes on to roll B back beside C alone. With it, that test and the random simulations pass 500 new seeds each. On real processes, reports are taken again within 5 s. A stop takes 50 ms longer if the node holds an anchor.

[A broken link](broken-link-stops-rebuild.md) between A and B also led here, and no longer does.

## Why a holder that dies must be waited for

A is away, and C holds B's anchor. From one moment on, C hears nothing. Take two histories:

1. B's machine has lost power, and A is dead. Later B starts with its own disk. P34 says that B and C go on.
2. C is cut off, and A returns. A and B take C for dead, end the anchor between them, and acknowledge reports. A dies, B is rolled back to its disk of that moment, and the cut heals. Only one disk was rolled back, so P2 says that B and C must wait for A.

B has the same disk in both. C has the same log and hold, and has heard the same silence. Nobody else is there to ask. So A and B may not go on in the second history, and they cannot tell it from the one in which C has died.

`TestAHolderCannotTellARestartFromARollbackBehindItsBack` plays both on the real copies, with the anchor ended by force in the second. All that B and C know is equal, they go on in both, and the second loses acknowledged commands.

| attempt | why not |
| --- | --- |
| A and B note the release, or begin an era | B's note is rolled back, and A is dead |
| C drops its holds when it hears nobody | It hears nobody in the first history either, so every reboot beside a dead node would need an operator |
| a hold lapses, and B outwaits it | B would have to reboot within the time that the shard may be down. P2 would also rest on C's clock, which stands still in a frozen virtual machine. [A lapse was tried before](stale-anchor.md#the-first-fix-a-lapse) |
| take a refused connection as proof of C's death | A firewall refuses for a node that runs, and C need see nothing of that. It would pass the test that found this, and bring back a loss |
| do not anchor while A's machine still accepts connections | A proxy accepts for a dead node, and a crash beside a hung one would need an operator. It does nothing for a cut |
| C releases B as soon as it hears A itself | It saves an fsync and half a round trip, of a window that is as long as A's absence |

A fourth node could witness the release, and so part the two histories. That does nothing for three nodes, and was not built.

**What is left.** The shards go on by themselves as soon as C's process is started again, even on an empty disk. Otherwise `status` prints the vouch, which loses nothing here. `TestTwoCopiesThatNeverRestartedGoOnThoughAnAnchorsHolderDies` is expected to fail.
