# A copy of a weak file is as weak

Found by a model tester (administration).

**Symptom.** The runbook's remedy for weak files, `cp -r`, kept their encoding without a warning.

**Cause.** Any encoding other than the current default counted as a deliberate choice, if it could be placed.

**Fix.** A copy does not keep an encoding that is weak on the roster while the default is not, and warns. The documents name `recode`, which also converts encodings that are merely wasteful.

**Cost.** A deliberately weak encoding is not copied either.

**Tests.** `copy_of_a_weak_file_gets_the_default_encoding`.
