"""The clusters that the audit starts, and the `squall` command that it drives them with."""
