# Waits that the manual omitted

**Open. Found by** a model tester of the admitted limits. The manual now states each.

| Wait | Cause | Test, an expected failure |
|---|---|---|
| Two racks and two silent liars block writes and repair | Six honest voters are below W = 7, and a move needs W too. 3-of-11 would end it | `file_is_repaired_with_two_racks_down_and_two_silent_liars` |
| Seven restarted servers wait without a timeout if two hold a dead writer's proposal | Two holders cannot supply it, and the five others cannot be told from old disks that have lost an acknowledged write | `seven_restarted_servers_serve_a_file_with_an_unfinished_write` |

Neither has a fix for 3-of-10. Any two write quorums must share an honest server, so W is at least (10 + 2 + 1) / 2, and six voters are too few.
The second state is the first row of the [indistinguishable executions](../limits-past-the-fault-model.md#indistinguishable-executions), where serving hides an acknowledged write.

Exit code 4 can also take 20 s, because each step of a command has its own timeout. That was already a known issue, and has no new test.
