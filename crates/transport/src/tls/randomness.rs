//! A handshake's random values and ephemeral keys, taken from [`Entropy`].
//!
//! AWS-LC's generator keeps state in the process. It notices a restored snapshot only through
//! `/dev/sysgenid`, which mainline Linux lacks, so two restored copies would repeat their keys.

use aws_lc_rs::agreement::{PrivateKey, PublicKey, UnparsedPublicKey, X25519, agree};
use rustls::crypto::{
    ActiveKeyExchange, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup,
};
use rustls::{Error, NamedGroup, PeerMisbehaved};
use truckee_format::Entropy;
use zeroize::Zeroizing;

#[derive(Debug)]
pub(super) struct SystemEntropy;

impl SecureRandom for SystemEntropy {
    fn fill(&self, buffer: &mut [u8]) -> Result<(), GetRandomFailed> {
        Entropy::from_system().fill_bytes(buffer);
        Ok(())
    }
}

#[derive(Debug)]
pub(super) struct X25519Group;

impl SupportedKxGroup for X25519Group {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let secret = Zeroizing::new(Entropy::from_system().generate_bytes::<32>());
        let private_key =
            PrivateKey::from_private_key(&X25519, &*secret).expect("any 32 bytes are a key");
        let public_key = private_key.compute_public_key().expect("the private key is valid");
        Ok(Box::new(KeyExchange { private_key, public_key }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

struct KeyExchange {
    private_key: PrivateKey,
    public_key: PublicKey,
}

impl ActiveKeyExchange for KeyExchange {
    fn complete(self: Box<Self>, peer_key: &[u8]) -> Result<SharedSecret, Error> {
        let peer_key = UnparsedPublicKey::new(&X25519, peer_key);
        let error = PeerMisbehaved::InvalidKeyShare.into();
        // `agree` also parses DER, which TLS does not allow.
        if peer_key.bytes().len() != self.pub_key().len() {
            return Err(error);
        }
        agree(&self.private_key, peer_key, error, |secret| Ok(secret.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.public_key.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use rustls::crypto::aws_lc_rs::kx_group;

    use super::*;

    #[test]
    fn agrees_with_the_group_of_rustls_and_rejects_invalid_keys() {
        let (own, peer) = (X25519Group.start().unwrap(), kx_group::X25519.start().unwrap());
        let (own_key, peer_key) = (own.pub_key().to_vec(), peer.pub_key().to_vec());
        assert_ne!(own_key, X25519Group.start().unwrap().pub_key());
        let own_secret = own.complete(&peer_key).unwrap();
        assert_eq!(own_secret.secret_bytes(), peer.complete(&own_key).unwrap().secret_bytes());
        // The first key has a low order, and gives a shared secret of zeros.
        for invalid_key in [&[0; 32][..], &peer_key[1..]] {
            assert!(X25519Group.start().unwrap().complete(invalid_key).is_err());
        }
    }
}
