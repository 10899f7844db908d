# A paused `status` reported a healthy grid as down

**Found by.** A model tester.

**Symptom.** After SIGSTOP in its first steps, `status` called up to all servers down.

**Cause.** The timeouts of its probes and listings expired during the pause.

**Fix.** The survey starts again after a pause of over 2 s, up to three times.

**What failed.** Nothing.

**Cost.** A paused `status` takes 2 s and one scan longer.

**Test.** `status::pause_of_the_survey_marks_no_server_as_down` in the manager's scenarios.
