# 410. fsspec's reads from the end of a file failed with `AttributeError`

**Found by** a model developer, who ran the tests on Python 3.10, whose newest fsspec is 2026.9.

**Symptom.** `cat_file(path, start=-3)` raised "'BufferedStream' object has no attribute 'size'".

**Cause.** That fsspec takes the size from the file object, also in `read_block`. The raw stream has one, but its buffer did not. fsspec 2027.1 needs none.

**Fix.** The buffer has the stream's `size`.

**Cost.** None.

**Tests.** `test_buffered_file_has_a_size`, and with that fsspec `test_move_keeps_the_file`.
