# history-clear-ignores-filters

- Found by: a model tester.
- Symptom: `history --before ID clear bob` erased the whole conversation.
- Cause: The parser accepts a command's options before its subcommand.
- Fix: An option that the command would act against is a usage error.
- Test: `bad_input::an_option_that_the_command_would_ignore_is_a_usage_error`.
- Cost: A script that passes an ignored option now gets a usage error.
