# The figures of 0.3.0, beside two earlier builds and Ceph

`43100745` alternated with the first working build `905caaa`, with `6236483`, and with Ceph, in three rounds on one machine. [Performance](../docs/performance.md#method) has the commands.
All builds ran `43100745`'s scripts with their own generator; `905caaa` has no mount, and its generator drives only the library. Cells list rounds 1, 2 and 3, and times are in ms.
Each round ran the generator on the builds from oldest to newest, then fio in the same order, then Ceph, and then the transfers at 2 ms.

## Conclusions

- **Since `6236483`, the main job has become no faster.** The ranges of the mixes' rates and of the open loop's p99 overlap. Only sequential reads through NBD are clearly faster, by 1.2 times at the median, with a higher p99.
  The mount's open-loop medians are higher: a read's p99 is 3.5 ms against 3.1.
- **Since `905caaa`,** the library's mix has 2.3 times the rate, and the open loop's edit p99 fell from 9.7 to 6.5 ms. A lone read through NBD is 29% slower, and sequential overwrites are no faster.
- **The target of twice the best peer's rate is missed.** The mixes run at 0.55-0.75 of three replicas, and 1.51-2.57 of erasure-coded Ceph. [The disk is the probable limit](peers.md#three-replicas-beside-8b17cf5).
- **The disk was probably slower than in [earlier runs](earlier-figures.md).** The fill ran at about half its earlier rate for both Ceph and Truckee. The Zipf mix varies by up to twice in one build; we did not find out why.
  During Ceph's three runs the vCPUs waited 39 to 128 s in all for the host, against 1 to 35 s in Truckee's shorter fio runs, which may have slowed Ceph.

A trial of one round on another instance, with a build that had only the catch-up changes on top of `466f65c6`, was noisier still: the uniform mix had 6,402 operations a second, `6236483` 6,316, and three replicas 18,609.

## Open loop

| Interface | Build | Edit p50 | p99 | Read p50 | p99 | Slowest | Client CPU |
|---|---|---|---|---|---|---|---|
| Library | `905caaa` | 3.9; 4.4; 4.3 | 9.7; 10.5; 9.7 | 1.7; 1.8; 1.7 | 4.2; 4.4; 4.3 | 14; 28; 15 | 0.54; 0.60; 0.57 |
| Library | `6236483` | 2.3; 2.7; 2.5 | 6.2; 7.0; 6.7 | 0.69; 0.80; 0.74 | 2.8; 3.1; 2.9 | 11.5; 13; 11.3 | 0.52; 0.58; 0.56 |
| Library | `43100745` | 2.6; 2.4; 2.2 | 6.5; 6.7; 5.6 | 0.81; 0.76; 0.67 | 3.1; 3.1; 2.8 | 17; 9.4; 9.3 | 0.57; 0.56; 0.51 |
| Mount | `6236483` | 2.7; 2.9; 2.9 | 6.2; 7.6; 7.2 | 0.99; 1.1; 1.05 | 3.0; 3.2; 3.1 | 11.1; 13; 13 | 0.88; 0.97; 0.93 |
| Mount | `43100745` | 3.5; 3.0; 2.7 | 8.4; 7.4; 6.6 | 1.4; 1.2; 1.00 | 4.2; 3.5; 3.1 | 13; 14; 11.2 | 1.1; 0.98; 0.89 |
| NBD | `6236483` | 2.7; 2.8; 2.4 | 6.3; 6.7; 6.5 | 0.96; 0.98; 0.85 | 3.5; 3.7; 3.3 | 8.3; 10.8; 11.5 | 0.74; 0.76; 0.69 |
| NBD | `43100745` | 2.9; 2.6; 2.5 | 7.3; 6.5; 6.0 | 1.04; 0.90; 0.86 | 3.9; 3.4; 3.3 | 11.5; 12; 11.5 | 0.81; 0.71; 0.69 |

## Closed loop

| Interface | Build | Operations a second | Edit p50 | p99 | Read p50 | p99 | Slowest | Client CPU |
|---|---|---|---|---|---|---|---|---|
| Library | `905caaa` | 8,627; 8,670; 8,027 | 24; 24; 29 | 324; 324; 274 | 8.1; 8.4; 9.6 | 28; 64; 37 | 605; 530; 473 | 0.23; 0.26; 0.26 |
| Library | `6236483` | 19,411; 19,075; 19,096 | 24; 26; 26 | 43; 45; 47 | 1.8; 1.4; 1.4 | 8.6; 7.0; 7.0 | 62; 55; 72 | 0.26; 0.26; 0.26 |
| Library | `43100745` | 19,687; 19,228; 21,326 | 25; 26; 23 | 40; 45; 38 | 1.6; 1.3; 1.3 | 7.1; 6.8; 6.5 | 47; 65; 50 | 0.27; 0.26; 0.25 |
| Mount | `6236483` | 9,494; 9,984; 10,019 | 30; 29; 30 | 109; 98; 99 | 1.8; 1.6; 1.6 | 78; 75; 74 | 252; 165; 187 | 0.75; 0.73; 0.71 |
| Mount | `43100745` | 9,648; 9,772; 10,636 | 30; 30; 27 | 114; 103; 94 | 1.9; 1.8; 1.6 | 80; 77; 71 | 267; 210; 205 | 0.75; 0.75; 0.69 |
| Mount with `O_DSYNC` | `43100745` | 13,264; 14,552; 13,727 | 16; 14; 16 | 72; 67; 82 | 4.2; 3.6; 2.9 | 56; 52; 62 | 158; 146; 165 | 0.62; 0.60; 0.58 |
| NBD | `6236483` | 16,214; 15,490; 16,130 | 14; 15; 15 | 69; 76; 74 | 2.0; 1.8; 1.8 | 53; 58; 58 | 151; 155; 133 | 0.36; 0.37; 0.34 |
| NBD | `43100745` | 15,832; 16,041; 17,178 | 14; 15; 13 | 69; 66; 65 | 2.3; 1.9; 2.0 | 53; 53; 51 | 152; 139; 138 | 0.36; 0.35; 0.34 |

No operation of either loop failed.

## fio

The p99 of a mix is that of its edits. The chart shows the median of the three rounds' ratios.

| Job, files x depth | System | Rate | p99 | CPU |
|---|---|---|---|---|
| 4 KiB write, 1 x 1 | `905caaa` | 455; 428; 443/s | 4.8; 3.7; 5.2 | 6.9; 7.0; 6.9 |
| 4 KiB write, 1 x 1 | `6236483` | 649; 626; 616/s | 5.5; 5.6; 6.0 | 4.0; 4.0; 4.1 |
| 4 KiB write, 1 x 1 | `43100745` | 720; 626; 700/s | 5.5; 3.5; 5.4 | 3.3; 3.9; 3.5 |
| 4 KiB write, 1 x 1 | Ceph, 3 replicas | 402; 523; 464/s | 4.3; 2.8; 3.2 | 4.2; 3.1; 3.5 |
| 4 KiB write, 1 x 1 | Ceph, EC 3+7 | 213; 222; 206/s | 7.0; 5.8; 7.2 | 21; 20; 21 |
| 4 KiB read, 1 x 1 | `905caaa` | 2,588; 2,438; 2,588/s | 0.64; 0.64; 0.57 | 0.68; 0.72; 0.68 |
| 4 KiB read, 1 x 1 | `6236483` | 2,069; 1,871; 1,875/s | 0.84; 0.91; 1.2 | 0.88; 0.96; 0.95 |
| 4 KiB read, 1 x 1 | `43100745` | 2,042; 1,755; 1,838/s | 0.85; 1.07; 0.94 | 0.90; 1.03; 1.00 |
| 4 KiB read, 1 x 1 | Ceph, 3 replicas | 1,662; 2,120; 2,096/s | 0.98; 0.74; 0.76 | 0.72; 0.56; 0.56 |
| 4 KiB read, 1 x 1 | Ceph, EC 3+7 | 1,169; 1,282; 1,102/s | 1.4; 1.3; 1.5 | 1.1; 1.01; 1.2 |
| Studio mix, Zipf, 8 x 16 | `905caaa` | 7,218; 7,892; 7,830/s | 194; 375; 287 | 0.97; 0.92; 0.91 |
| Studio mix, Zipf, 8 x 16 | `6236483` | 10,976; 9,628; 18,722/s | 223; 175; 48 | 0.79; 0.81; 0.70 |
| Studio mix, Zipf, 8 x 16 | `43100745` | 13,121; 12,292; 18,123/s | 232; 111; 51 | 0.77; 0.84; 0.72 |
| Studio mix, Zipf, 8 x 16 | Ceph, 3 replicas | 23,703; 19,785; 24,131/s | 32; 38; 32 | 0.97; 0.99; 0.92 |
| Studio mix, Zipf, 8 x 16 | Ceph, EC 3+7 | 7,810; 8,135; 7,064/s | 72; 75; 83 | 3.2; 2.9; 3.1 |
| Studio mix, uniform, 8 x 16 | `905caaa` | 7,169; 6,172; 6,907/s | 350; 566; 380 | 0.99; 1.01; 0.99 |
| Studio mix, uniform, 8 x 16 | `6236483` | 13,660; 13,101; 14,192/s | 57; 61; 57 | 0.89; 0.87; 0.84 |
| Studio mix, uniform, 8 x 16 | `43100745` | 14,377; 13,489; 13,380/s | 53; 60; 60 | 0.85; 0.87; 0.88 |
| Studio mix, uniform, 8 x 16 | Ceph, 3 replicas | 23,494; 20,455; 24,226/s | 31; 36; 31 | 0.99; 1.00; 0.94 |
| Studio mix, uniform, 8 x 16 | Ceph, EC 3+7 | 7,846; 7,935; 7,475/s | 72; 70; 74 | 3.2; 3.0; 3.1 |
| Sequential 1 MiB reads, 8 x 4 | `905caaa` | 2,514; 2,507; 2,402 MiB/s | 22; 22; 23 | 5.4; 5.4; 5.5 |
| Sequential 1 MiB reads, 8 x 4 | `6236483` | 3,283; 3,285; 3,427 MiB/s | 26; 27; 23 | 6.5; 6.3; 6.3 |
| Sequential 1 MiB reads, 8 x 4 | `43100745` | 3,934; 4,153; 3,691 MiB/s | 37; 32; 33 | 6.0; 4.9; 5.2 |
| Sequential 1 MiB reads, 8 x 4 | Ceph, 3 replicas | 2,056; 2,051; 2,308 MiB/s | 48; 41; 35 | 2.5; 2.3; 2.1 |
| Sequential 1 MiB reads, 8 x 4 | Ceph, EC 3+7 | 1,985; 2,418; 2,222 MiB/s | 40; 32; 37 | 5.5; 4.6; 5.1 |
| Sequential 1 MiB overwrites, 8 x 4 | `905caaa` | 161; 150; 162 MiB/s | 541; 1,418; 768 | 28; 28; 28 |
| Sequential 1 MiB overwrites, 8 x 4 | `6236483` | 143; 140; 153 MiB/s | 489; 514; 522 | 24; 23; 21 |
| Sequential 1 MiB overwrites, 8 x 4 | `43100745` | 110; 160; 155 MiB/s | 684; 463; 405 | 24; 23; 23 |
| Sequential 1 MiB overwrites, 8 x 4 | Ceph, 3 replicas | 290; 502; 482 MiB/s | 354; 114; 228 | 10.8; 9.6; 9.2 |
| Sequential 1 MiB overwrites, 8 x 4 | Ceph, EC 3+7 | 353; 379; 349 MiB/s | 163; 287; 160 | 29; 25; 27 |
| First fill in 4 MiB writes, 8 x 2 | `905caaa` | 158; 124; 157 MiB/s | 826; 1,619; 810 | 120; 113; 108 |
| First fill in 4 MiB writes, 8 x 2 | `6236483` | 304; 292; 268 MiB/s | 608; 625; 667 | 74; 80; 77 |
| First fill in 4 MiB writes, 8 x 2 | `43100745` | 309; 281; 289 MiB/s | 625; 633; 608 | 73; 79; 76 |
| First fill in 4 MiB writes, 8 x 2 | Ceph, 3 replicas | 365; 458; 307 MiB/s | 684; 522; 650 | 36; 31; 33 |
| First fill in 4 MiB writes, 8 x 2 | Ceph, EC 3+7 | 370; 313; 460 MiB/s | 633; 526; 380 | 70; 62; 59 |

## Transfers

| Job, MiB/s | Loopback | 2 ms | `6236483`, loopback |
|---|---|---|---|
| `put` | 311; 269; 287 | 260; 251; 242 | 322; 271; 274 |
| Mount: `cp` over the file | 320; 278; 295 | 277; 261; 246 | 310; 293; 296 |
| Mount: `dd bs=1M` in place | 351; 328; 352 | 332; 303; 271 |  |
| Mount: `dd bs=128K` in place | 322; 286; 317 |  |  |
| NBD: `nbdcopy` to the export | 267; 224; 218 | 254; 241; 231 |  |
| NBD: `qemu-img convert` to the export | 129; 117; 124 | 97; 104; 96 |  |
| The same with `-W` | 222; 217; 208 | 159; 170; 173 |  |
| `get` | 1,764; 1,720; 1,525 | 1,198; 1,275; 1,254 | 1,820; 1,644; 1,778 |
| Mount: `cp` from it | 516; 496; 467 | 185; 211; 206 | 505; 497; 575 |
| Mount: `cat` | 639; 625; 602 | 241; 249; 253 |  |
| Mount: `dd bs=1M` from it | 639; 661; 645 | 239; 256; 234 |  |
| Mount: `dd bs=128K` from it | 176; 178; 180 |  |  |
| Mount: `sendfile`, as in Python's `shutil` | 936; 953; 893 | 769; 919; 831 |  |
| Mount with `read_leases`: `cp` | 1,275; 1,329; 1,468 | 1,219; 1,361; 1,344 |  |
| Mount with `read_leases`: `dd bs=128K` | 660; 769; 920 |  |  |
| NBD: `nbdcopy` from the export | 1,083; 1,137; 1,245 | 1,128; 1,313; 1,269 |  |
| NBD: `qemu-img convert` from the export | 1,160; 1,192; 1,264 | 1,029; 1,095; 1,013 |  |
