//! Copies through the page cache, whose size and bytes must belong to one version.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{AtFlags, SeekFrom, StatxFlags, seek, statx};
use rustix::io::Errno;

use crate::harness::{Mount, assert_errno, open_read_write, read_range, start_grid};

const MIB: usize = 1 << 20;

/// Returns what `sendfile` copies from the offset of `input`, up to `max_bytes`.
pub fn send_bytes(input: &File, max_bytes: usize) -> io::Result<Vec<u8>> {
    let (output, mut byte_count) = (tempfile::tempfile()?, 0);
    while let count @ 1.. = rustix::fs::sendfile(&output, input, None, max_bytes - byte_count)? {
        byte_count += count;
    }
    read_range(&output, 0, byte_count)
}

/// Pauses within a copy. It prints the error of any call, or else the copy's size and its distinct bytes.
const COPY_SCRIPT: &str = "import errno, os, sys
output = os.memfd_create('copy')
try:
    with open(sys.argv[1], 'rb') as file:
        os.sendfile(output, file.fileno(), None, 4096)
        input('.')
        os.sendfile(output, file.fileno(), None, 1 << 20)
    copy = os.pread(output, 1 << 20, 0)
    print(len(copy), set(copy))
except OSError as error:
    print(errno.errorcode[error.errno])";

/// Runs `script` with the argument `path`, until it prints a prompt of one byte.
fn start_python(script: &str, path: &Path) -> Child {
    let mut command = Command::new("python3");
    command.args(["-c", script]).arg(path).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut process = command.spawn().unwrap();
    process.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    process
}

/// Answers the prompt of `process`, and returns its remaining output.
fn finish_python(process: Child) -> String {
    process.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
    let output = process.wait_with_output().unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn copy_has_the_size_of_its_version_beside_a_writable_descriptor() {
    let (grid, root) = start_grid();
    let [saver, copier] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    for (new_size, has_lease) in [(70_000, false), (20_010, false), (100, false), (70_000, true)] {
        let name = format!("{new_size}-{has_lease}");
        fs::write(saver.get_path(&name), [1; 20_000]).unwrap();
        let (mut holder, input) =
            (open_read_write(&copier.get_path(&name)), File::open(copier.get_path(&name)).unwrap());
        input.metadata().unwrap();
        fs::write(saver.get_path(&name), vec![2; new_size]).unwrap();
        if has_lease {
            holder.write_all(&[2]).unwrap();
        }
        let copy = send_bytes(&input, MIB).unwrap();
        assert!(copy == vec![2; new_size], "the copy of {name} has {} bytes", copy.len());
    }
}

#[test]
fn copy_keeps_its_version_when_a_second_writer_opens_the_file() {
    let (grid, root) = start_grid();
    let [saver, copier] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    for new_size in [4 * MIB, 100, 5 * MIB] {
        let name = new_size.to_string();
        let path = copier.get_path(&name);
        fs::write(saver.get_path(&name), vec![1; 4 * MIB]).unwrap();
        let (_first_writer, input) = (open_read_write(&path), File::open(&path).unwrap());
        assert_eq!(send_bytes(&input, 4096).unwrap(), [1; 4096]);
        fs::write(saver.get_path(&name), vec![2; new_size]).unwrap();
        let second_writer = open_read_write(&path);
        assert!(send_bytes(&second_writer, 8 * MIB).unwrap() == vec![2; new_size]);
        let rest = send_bytes(&input, 8 * MIB).unwrap();
        assert!(
            rest == vec![1; 4 * MIB - 4096],
            "the copy is cut or mixed with new_size={new_size}"
        );
    }
}

/// Linux may ignore the short read at the end of the old version, and then pads the copy to its own size.
#[test]
fn page_read_restores_the_size_that_an_open_of_a_larger_version_has_raised() {
    let (grid, root) = start_grid();
    let [saver, copier] = [(); 2].map(|()| Mount::start(&grid, &root, &[]));
    fs::write(saver.get_path("f"), vec![1; 4 * MIB]).unwrap();
    let input = File::open(copier.get_path("f")).unwrap();
    assert_eq!(send_bytes(&input, 4096).unwrap(), [1; 4096]);
    fs::write(saver.get_path("f"), vec![2; 5 * MIB]).unwrap();
    let _later_input = File::open(copier.get_path("f")).unwrap();
    assert_eq!(send_bytes(&input, 4096).unwrap(), [1; 4096]);
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    assert_eq!(statx(&input, "", flags, StatxFlags::SIZE).unwrap().stx_size, 4 * MIB as u64);
}

/// Linux ignores the error of a readahead, so the repeated page read must fail too.
#[test]
fn sparse_copy_fails_after_a_save_and_the_fstat_of_another_thread() {
    let (grid, root) = start_grid();
    let saver = Mount::start(&grid, &root, &[]);
    let copier = Mount::start_in_shared_namespace(&grid, &root);
    let save_extents = |value: u8, offsets: [u64; 2]| {
        let output = File::create(saver.get_path("f")).unwrap();
        offsets.into_iter().for_each(|offset| output.write_all_at(&[value; 4096], offset).unwrap());
    };
    save_extents(1, [0, MIB as u64]);
    let other_input = File::open(copier.get_path("f")).unwrap();
    let path = copier.get_path("f");
    let input = std::thread::spawn(|| File::open(path).unwrap()).join().unwrap();
    let hole_offset = seek(&input, SeekFrom::Hole(0)).unwrap();
    seek(&input, SeekFrom::Data(hole_offset)).unwrap();
    save_extents(2, [0, 2 * MIB as u64]);
    other_input.metadata().unwrap();
    assert_errno(send_bytes(&input, 4096).map(|copy| copy.len()), Errno::STALE);
}

/// The other process must not refill the cache under the copy. Its next descriptor gets a new inode.
#[test]
fn close_fails_after_another_process_has_moved_the_pages_of_a_copy() {
    let (grid, root) = start_grid();
    let saver = Mount::start(&grid, &root, &[]);
    let copier = Mount::start_in_shared_namespace(&grid, &root);
    let statements = [
        "fcntl.flock(file, fcntl.LOCK_SH)",
        "fcntl.flock(open(sys.argv[1] + '.lock', 'a'), fcntl.LOCK_EX)",
        "os.write(file, bytes([2]))",
    ];
    for (index, statement) in statements.into_iter().enumerate() {
        for new_size in [MIB, 100] {
            let name = format!("{index}-{new_size}");
            fs::write(saver.get_path(&name), vec![1; MIB]).unwrap();
            let script = format!(
                "import errno, fcntl, os, sys
file, output = os.open(sys.argv[1], os.O_RDWR | os.O_APPEND), os.memfd_create('copy')
input('.')
{statement}
try:
    os.sendfile(output, file, 0, 1 << 20)
except OSError as error:
    print(errno.errorcode[error.errno])
os.sendfile(output, os.open(sys.argv[1], os.O_RDWR), 0, 1 << 20)
print(set(os.pread(output, 1 << 21, 0)))"
            );
            let other_process = start_python(&script, &copier.get_path(&name));
            let copy_process = start_python(COPY_SCRIPT, &copier.get_path(&name));
            fs::write(saver.get_path(&name), vec![2; new_size]).unwrap();
            let other_output = finish_python(other_process);
            assert_eq!(other_output, "ESTALE\n{2}\n", "{statement}, new_size={new_size}");
            assert_eq!(finish_python(copy_process), "ESTALE\n", "{statement}, new_size={new_size}");
        }
    }
}

/// `O_DIRECT` makes Linux splice with `read` requests, as newer kernels do for every descriptor of a mount.
#[test]
fn direct_copy_fails_after_a_lock_has_moved_the_cached_pages() {
    let (grid, root) = start_grid();
    let saver = Mount::start(&grid, &root, &[]);
    let copier = Mount::start_in_shared_namespace(&grid, &root);
    for new_size in [MIB, 100] {
        let name = new_size.to_string();
        let path = copier.get_path(&name);
        fs::write(saver.get_path(&name), vec![1; MIB]).unwrap();
        let input = File::options().read(true).custom_flags(libc::O_DIRECT).open(&path).unwrap();
        send_bytes(&File::open(&path).unwrap(), MIB).unwrap();
        assert_eq!(send_bytes(&input, 4096).unwrap(), [1; 4096]);
        fs::write(saver.get_path(&name), vec![2; new_size]).unwrap();
        assert!(Command::new("flock").arg(&path).arg("true").status().unwrap().success());
        assert_errno(send_bytes(&input, MIB).map(|rest| rest.len()), Errno::STALE);
    }
}

/// Linux ignores a short read if the reply to another thread's `fstat` overtakes it. A page read is refused
/// if it keeps colliding with a probe that has an older size.
#[test]
fn copy_of_a_shrunk_file_has_no_padding_during_other_status_calls() {
    const THREAD_COUNT: usize = 6;
    const COPY_COUNT: usize = 500;
    const MAX_REFUSAL_COUNT: usize = THREAD_COUNT * COPY_COUNT / 20;
    let (grid, root) = start_grid();
    let saver = Mount::start(&grid, &root, &[]);
    let copier = Mount::start_in_shared_namespace(&grid, &root);
    let build_version =
        |value: u8| vec![value; [300_000, 1500, 70_000, 20_000][usize::from(value % 4)]];
    fs::write(saver.get_path("f"), build_version(1)).unwrap();
    let count_refusals = || {
        let mut refusal_count = 0;
        for _ in 0..COPY_COUNT {
            match send_bytes(&File::open(copier.get_path("f")).unwrap(), MIB) {
                Ok(copy) => assert!(
                    copy == build_version(copy[0]),
                    "version {} has {} bytes",
                    copy[0],
                    copy.len()
                ),
                result => {
                    assert_errno(result, Errno::STALE);
                    refusal_count += 1;
                }
            }
        }
        refusal_count
    };
    let refusal_count: usize = std::thread::scope(|scope| {
        let readers = [(); THREAD_COUNT].map(|()| scope.spawn(count_refusals));
        for value in (1..=252).cycle().take_while(|_| !readers.iter().all(|it| it.is_finished())) {
            fs::write(saver.get_path("f"), build_version(value)).unwrap();
        }
        readers.into_iter().map(|reader| reader.join().unwrap()).sum()
    });
    println!("refusal_count={refusal_count}");
    assert!(refusal_count <= MAX_REFUSAL_COUNT, "{refusal_count} copies have failed with ESTALE");
}

#[test]
fn copy_of_cached_pages_does_not_continue_after_their_rewrite_is_dropped() {
    let (grid, root) = start_grid();
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    for refill in ["none", "new descriptor", "reloaded descriptor"] {
        let path = mount.get_path(refill);
        fs::write(&path, vec![1; MIB]).unwrap();
        let mut writer = Command::new("tee")
            .arg(&path)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        // `tee` has written the first block to the file once it prints the second.
        for _ in 0..2 {
            writer.stdin.as_ref().unwrap().write_all(&[2; 8192]).unwrap();
            writer.stdout.as_mut().unwrap().read_exact(&mut [0; 8192]).unwrap();
        }
        let [earlier, input] = [(); 2].map(|()| File::open(&path).unwrap());
        send_bytes(&earlier, 8192).unwrap();
        assert_eq!(send_bytes(&input, 4096).unwrap(), [2; 4096]);
        let _input_pipe = writer.stdin.take();
        writer.kill().and_then(|()| writer.wait()).unwrap();
        match refill {
            "new descriptor" => {
                assert!(send_bytes(&File::open(&path).unwrap(), MIB).unwrap() == vec![1; MIB])
            }
            "reloaded descriptor" => {
                drop(read_range(&earlier, 0, 1).and_then(|_| send_bytes(&earlier, MIB)))
            }
            _ => {}
        }
        match send_bytes(&input, MIB) {
            // The invalidation of the pages is asynchronous.
            Ok(rest) => assert!(
                rest.iter().all(|byte| *byte == 2),
                "the copy is mixed after refill {refill}"
            ),
            result => assert_errno(result, Errno::STALE),
        }
    }
}

/// Like [`COPY_SCRIPT`], but it prints no size, and ignores the result of `close`.
const UNCHECKED_COPY_SCRIPT: &str = "import errno, os, sys
output, file = os.memfd_create('copy'), os.open(sys.argv[1], os.O_RDONLY)
os.sendfile(output, file, None, 4096)
input('.')
try:
    os.sendfile(output, file, None, 1 << 20)
    print(sorted(set(os.pread(output, 1 << 20, 0))))
except OSError as error:
    print(errno.errorcode[error.errno])";

/// Returns the output of a copy during which another mount saves the file and an unrelated process locks it.
/// That process opens the file before the save if `is_opened_early`.
fn copy_across_lock(is_opened_early: bool) -> String {
    let (grid, root) = start_grid();
    let saver = Mount::start(&grid, &root, &[]);
    let copier = Mount::start_in_shared_namespace(&grid, &root);
    let (opening, prompt) = ("file = open(sys.argv[1])", "input('.')");
    let [first, second] = if is_opened_early { [opening, prompt] } else { [prompt, opening] };
    let script = format!("import fcntl, sys\n{first}\n{second}\nfcntl.flock(file, fcntl.LOCK_SH)");
    fs::write(saver.get_path("f"), vec![1; MIB]).unwrap();
    let locker = start_python(&script, &copier.get_path("f"));
    let copy_process = start_python(UNCHECKED_COPY_SCRIPT, &copier.get_path("f"));
    fs::write(saver.get_path("f"), vec![2; MIB]).unwrap();
    assert_eq!(finish_python(locker), "");
    finish_python(copy_process)
}

/// The lock revokes the pages that both processes share.
#[test]
fn copy_fails_if_another_user_of_its_pages_takes_a_lock() {
    assert_eq!(copy_across_lock(true), "ESTALE\n");
}

/// A known bug: the mount cannot tell a copy in progress from a process that relies on another's lock.
#[test]
#[should_panic(expected = "the old pages have outlasted the lock")]
fn sendfile_returns_no_old_version_after_an_unrelated_lock() {
    let values = copy_across_lock(false);
    assert_ne!(values, "[1]\n", "the old pages have outlasted the lock");
    assert_eq!(values, "ESTALE\n");
}

/// `chmod` and `readlink` send a lookup that no request for the attributes follows.
#[test]
fn size_after_a_lone_lookup_is_the_size_of_the_kernel() {
    let (grid, root) = start_grid();
    let appender = Mount::start(&grid, &root, &[]);
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    fs::write(appender.get_path("log"), [1; 100]).unwrap();
    let input = File::open(mount.get_path("log")).unwrap();
    let grow_after_lookup = || {
        assert_errno(fs::read_link(mount.get_path("log")), Errno::INVAL);
        let mut output = File::options().append(true).open(appender.get_path("log")).unwrap();
        output.write_all(&[1; 100]).unwrap();
    };
    grow_after_lookup();
    assert_eq!(seek(&input, SeekFrom::End(0)).unwrap(), 200);
    grow_after_lookup();
    assert_eq!(input.metadata().unwrap().len(), 300);
    assert_eq!(send_bytes(&input, MIB).unwrap(), [1; 100]);
}

#[test]
fn copy_of_appended_bytes_succeeds_during_status_calls_on_one_mount() {
    const RECORD_BYTES: u64 = 1000;
    let (grid, root) = start_grid();
    let mount = Mount::start(&grid, &root, &[]);
    let (path, written_size) = (&mount.get_path("log"), &AtomicU64::new(RECORD_BYTES));
    fs::write(path, [1; RECORD_BYTES as usize]).unwrap();
    let inputs = [(); 3].map(|()| File::open(path).unwrap());
    let mut output = File::options().append(true).open(path).unwrap();
    let is_finished = || written_size.load(Ordering::SeqCst) > 300 * RECORD_BYTES;
    std::thread::scope(|scope| {
        for input in &inputs {
            scope.spawn(move || {
                while !is_finished() {
                    seek(input, SeekFrom::Start(written_size.load(Ordering::SeqCst) - 1)).unwrap();
                    assert_eq!(send_bytes(input, 1).unwrap(), [1]);
                }
            });
            scope.spawn(move || {
                while !is_finished() {
                    path.metadata().unwrap();
                }
            });
        }
        while !is_finished() {
            let result = output.write_all(&[1; RECORD_BYTES as usize]);
            written_size
                .fetch_add(if result.is_ok() { RECORD_BYTES } else { 1 << 32 }, Ordering::SeqCst);
            result.unwrap();
        }
    });
}

/// A write or a truncation waits for the locked pages of a read, and Linux adopts no probe meanwhile.
#[test]
fn copy_of_a_file_that_a_local_process_resizes_needs_no_probe() {
    const COPY_COUNT: usize = 10;
    let (grid, root) = start_grid();
    let mount = Mount::start_in_shared_namespace(&grid, &root);
    for round in 0..100 {
        let path = &mount.get_path(&round.to_string());
        fs::write(path, [1; 1000]).unwrap();
        let mut output = File::options().write(true).open(path).unwrap();
        seek(&output, SeekFrom::End(0)).unwrap();
        let copy_file = || {
            for _ in 0..COPY_COUNT {
                let copy = send_bytes(&File::open(path).unwrap(), MIB).unwrap();
                assert!(copy.len() >= 1000 && copy[..1000] == [1; 1000]);
            }
        };
        std::thread::scope(|scope| {
            let copiers = [(); 3].map(|()| scope.spawn(copy_file));
            for size in
                (1020..).step_by(20).take_while(|_| !copiers.iter().all(|it| it.is_finished()))
            {
                match round % 2 {
                    0 => output.write_all(&[1; 20]).unwrap(),
                    _ => output.set_len(size).unwrap(),
                }
            }
        });
        assert!(!mount.read_log().contains("cannot read the pages"), "round={round}");
    }
}
