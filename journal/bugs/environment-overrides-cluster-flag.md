# A variable overrode `--cluster`

- **Found by** a model that wrote none of the code, testing the CLI and the settings.
- **Symptom.** With `SANDPLANE_COORDINATORS` exported, `session delete s1 --cluster DIRECTORY` deleted the session of
  the exported cluster.
- **Cause.** The coordinators won over the cluster, whatever the source of each.
- **Fix.** The flag `--cluster` discards the coordinators of the environment and the file. `SANDPLANE_CLUSTER` with
  coordinators in a file is refused: following the precedence would silently redirect a command line that worked before.
  The first attempt asked each subcommand for the sources, which panics in a debug build above the one that defines the
  flags.
- **Tests.** `cluster_flag_overrides_the_coordinators_of_the_environment_and_the_file`, and the case
  `clients/environment_overrides_cluster_flag`.
