# A slow name lookup unlisted a relay

A model tester found it. The connect timeout of 5 s included the lookup, which now has its own of 25 s.
`the_connect_timeout_excludes_the_name_lookup` failed without the fix.

Cost: A connection to a host name can take 25 s longer to fail.
