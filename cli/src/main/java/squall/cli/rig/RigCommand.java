package squall.cli.rig;

import picocli.CommandLine.Command;

/** The rig's commands. */
@Command(
    description = "Rehearse a campaign under churn, and check every promise.",
    subcommands = {RunCommand.class, BenchCommand.class, FillCommand.class, PartCommand.class})
public final class RigCommand {}
