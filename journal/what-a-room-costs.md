# What a room costs

The standard mix has 50 people to a room, which hides what each room costs. `bench --calls` has two or three.
