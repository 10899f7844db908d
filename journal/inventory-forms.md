# Inventories and settings with two readings

Rack labels are compared as bytes, so a second spelling makes one rack count as two, and every quorum is then too small.

| Option | Verdict |
|---|---|
| Compare normalized labels in the quorum rule | Stored placements would no longer validate |
| Rewrite labels to one spelling on input | A guess, and the roster would differ from the operator's file |
| Allow only ASCII | Refuses `Süd`, and still accepts `rack-1` beside `rack-01` |
| Refuse a label that resembles another | Chosen. A false match costs one rename |

Two keys decide resemblance, both after NFKC, upper-casing and dropping default-ignorable characters. One keeps only letters
and numbers, without leading zeros. The other is the Unicode confusable skeleton, which matches `O1` with `01`. One key cannot
do both, since the skeleton turns the digits 0 and 1 into letters. Only labels that a command adds are checked; otherwise a
roster that already has two spellings could not be corrected one server at a time.

The `csv` crate lets a quoted field run to the end of the file. Counting quotes is not enough, because two ditto marks
balance and swallow the rows between them, and `3.5" disks` is harmless. Refusing all line breaks in fields would refuse
a spreadsheet's notes. My first rule looked for an address on a record's later lines, and refused a valid note that
precedes the address column. The rule is now that no field of a multi-line record may contain something shaped like a row.

No list of synonyms finds every name for the weight column, so each ignored column that has values is named in a warning.

`bytesize` reads `Mb` as megabytes and `9.000 MB` as 9 MB, and `humantime` reads `5M` as five months, which was inside the
allowed range. These are refused in files and options alike. A bare `G` is decimal in `server.toml` and binary in options.
Changing either would silently change existing settings, so it is only documented.
