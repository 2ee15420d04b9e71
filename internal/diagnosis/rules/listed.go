package rules

// ListedEpisodes is the most other episodes that a verdict lists.
const ListedEpisodes = listedEpisodes
