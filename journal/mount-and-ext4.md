# Which of the mount's known issues does ext4 share?

An issue that a local file system has too belongs in the manual. One script ran each case on ext4 and on two mounts, with Linux 7.3. Another process saved with `dd`, over 9,000 bytes of `A`.

| Case | ext4 | Mounts |
|---|---|---|
| A mapping that was read, after a save | The new bytes at once | The old bytes until its thread's `fstat` |
| A mapping that is first read after a longer save | 9,000 new bytes | The same |
| The same after a shorter save | `SIGBUS` | The same |
| An append follows a rename to `f.1`, which another process removes | The append is gone | The file lacks it, and `f.1` goes to the trash |
| A descriptor is mapped again after the writer whose rewrite it had mapped was killed | The killed writer's 100 bytes; the old contents are gone | `SIGBUS`. A new descriptor has the old contents |

The first four moved to the manual. The last [stays](bugs/new-mapping-fails-after-dropped-rewrite.md): it is the refusal that keeps a `sendfile` copy from mixing, whose requests are the same.
