//! By default, a write ends the right to write of every earlier connection.

use truckee_testkit::run_simulation;

use crate::fixture::*;

const CAN_MULTI_CONN: u16 = 1 << 8;

#[test]
fn late_write_of_an_earlier_connection_is_refused() {
    run_simulation(async {
        let fixture = Fixture::start(8192).await;
        let mut idle = fixture.connect_client(false).await;
        let mut old = fixture.connect_client(false).await;
        let mut new = fixture.connect_client(false).await;
        assert_eq!(new.flags & CAN_MULTI_CONN, 0);
        // A later connection that only reads displaces nobody.
        assert_eq!(new.read_range(0, 3).await.unwrap(), [0; 3]);
        old.write_range(0, b"old").await.unwrap();
        new.write_range(0, b"new").await.unwrap();
        for earlier in [&mut idle, &mut old] {
            assert_eq!(earlier.write_range(0, b"old").await, Err(EIO));
            for command in [TRIM, WRITE_ZEROES] {
                assert_eq!(earlier.run_command(command, 0, 0, 4096).await, Err(EIO));
            }
            assert_eq!(earlier.read_range(0, 3).await.unwrap(), b"new");
        }
        new.write_range(3, b"er").await.unwrap();
        drop(new);
        assert_eq!(old.write_range(0, b"old").await, Err(EIO));
        assert_eq!(fixture.file.read(0, 5).await.unwrap().data, "newer");
    });
}

#[test]
fn earlier_write_does_not_follow_a_later_one_whose_payload_is_incomplete() {
    run_simulation(async {
        let fixture = Fixture::start(8192).await;
        let mut old = fixture.connect_client(false).await;
        let mut new = fixture.connect_client(false).await;
        new.send_bytes(&encode_request(WRITE, 0, 0, 0, 3)).await;
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        old.send_write(0, b"old").await;
        new.send_bytes(b"new").await;
        assert_eq!(new.receive_reply(0).await.1, Ok(Vec::new()));
        assert_eq!(old.receive_reply(0).await.1, Err(EIO));
        assert_eq!(fixture.file.read(0, 3).await.unwrap().data, "new");
    });
}
