# The test of a stored proxy counted the validators' probes

- **Found by:** One full CI run at a load average of 360.
- **Symptom:** `keeps_the_proxy_without_a_configuration_file_in_the_library_and_in_a_backup` counted 98 datagram connections, and expected none.
- **Cause:** The test was wrong. Validators probe as clients from 60 s after their start, and the run took longer. A network without any client had none for 58 s, and 6 after 68 s.
- **Fix:** As in the other tests of proxies, the validators are stopped while the connections are counted. The client must still cause none.
