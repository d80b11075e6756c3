# Runs Snakemake 7's jobs on Squall: snakemake --profile THIS_FOLDER. See docs/other-tools.md.
cluster: submit.sh
cluster-status: status.sh
cluster-cancel: cancel.sh
jobs: 1000
# Squall never starts a job twice, so it is for Snakemake to clean up after a lost machine and retry.
restart-times: 5
rerun-incomplete: true
latency-wait: 60
# Otherwise a rule that names no memory would be killed at 1000 MB.
default-resources: mem_mb=0
