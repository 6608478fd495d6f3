"""Records a Gullwing network through its command line and daemon, and checks the record against the promises."""
