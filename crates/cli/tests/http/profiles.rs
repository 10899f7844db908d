//! New files follow their directory's profile.

use crate::common::generate_data;
use crate::harness::Gateway;

#[test]
fn large_uploads_get_the_profile_of_their_directory() {
    let gateway = Gateway::start(&[]);
    gateway.grid.run(&["mkdir", "main:a", "--profile", "archive"]).expect_text();
    for (name, size, share_count) in [("large", 1 << 20, 12), ("small", (1 << 20) - 1, 10)] {
        let (data, target) = (generate_data(size), format!("main:a/{name}"));
        gateway.send_request(&format!("PUT /alias/main/a/{name}"), &[], &data).expect_status(201);
        gateway.grid.assert_contents(&target, &data);
        assert_eq!(gateway.grid.list_share_servers(&target).len(), share_count, "{name}");
    }
}
