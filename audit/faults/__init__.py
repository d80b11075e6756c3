"""What a run does to the servers. Each fault starts from a whole cluster, which must mend."""
