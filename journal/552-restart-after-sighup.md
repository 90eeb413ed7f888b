# systemd would not restart after SIGHUP

**Found** by the server tester (a model). SIGHUP ended a node.

**Cause.** systemd counts that signal as a clean exit, which `Restart=on-failure` does not restart.

**Fix.** The units have `Restart=always`. Exit code 2 still prevents a restart.

**Cost.** Only `systemctl stop` stops a service for good. We did not run this under systemd.

**Tests.** `restart_services_after_any_exit_except_invalid_configuration` reads the settings, and fails with `Restart=on-failure`.
