//! Addresses with DNS names.

use coreguard_protocol::{AddressAnnouncement, HostPort, MAX_ANNOUNCEMENT_LEN, SigningKey, codec};

#[test]
fn only_addresses_that_peers_can_dial_are_accepted() {
    for text in ["192.0.2.1:1", "[2001:db8::1]:65535", "validator-1.example.com:9000", "host.:1"] {
        assert_eq!(text.parse::<HostPort>().unwrap().to_string(), text);
    }
    let too_long = format!("{}:1", "a".repeat(260));
    for text in [
        "",
        "host",
        "host:0",
        "host:65536",
        ":1",
        "a..b:1",
        "a b:1",
        "10.1:1",
        "192.0.2.256:1",
        "0.0.0.0:1",
        "[::]:1",
        "2001:db8::1:1",
        "udp://host:1",
        &too_long,
    ] {
        assert!(text.parse::<HostPort>().is_err(), "{text}");
        assert!(codec::decode::<HostPort>(&codec::encode(&text.to_string())).is_err(), "{text}");
    }
}

#[test]
fn announcement_is_bounded_and_valid_in_one_network() {
    let address = format!("{}:65535", "a".repeat(253)).parse().unwrap();
    let announcement =
        AddressAnnouncement::sign(&[1; 32], &SigningKey::new([2; 32]), u64::MAX, Some(address));
    assert!(codec::encode(&announcement).len() <= MAX_ANNOUNCEMENT_LEN);
    assert!(announcement.to_signed_message(&[1; 32]).is_valid());
    assert!(!announcement.to_signed_message(&[3; 32]).is_valid());
}
