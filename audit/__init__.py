"""An outside audit of Squall's promises. See README.md."""
