//! TLS 1.3 configurations in which both sides prove an Ed25519 raw public key (RFC 7250).

use std::io;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, sign};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, ConnectionCommon, DigitallySignedStruct, DistinguishedName,
    Error, PeerIncompatible, ServerConfig, SignatureScheme,
};
use truckee_format::{PublicKey, SigningKey};
use zeroize::Zeroizing;

use super::randomness::{SystemEntropy, X25519Group};

/// The DER that precedes an Ed25519 public key in a SubjectPublicKeyInfo (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER that precedes an Ed25519 seed in a PKCS #8 document (RFC 8410).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The exporter label of the `tls-exporter` channel binding (RFC 9266).
const CHANNEL_BINDING_LABEL: &[u8] = b"EXPORTER-Channel-Binding";

fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![&X25519Group],
        secure_random: &SystemEntropy,
        ..default_provider()
    })
}

fn create_certified_key(key: &SigningKey) -> Arc<CertifiedKey> {
    let document = Zeroizing::new([PRIVATE_KEY_PREFIX, key.expose_seed()].concat());
    let signer = sign::any_eddsa_type(&document[..].into()).expect("any 32 bytes are a seed");
    let public_key = [PUBLIC_KEY_PREFIX, &key.get_public_key().0].concat();
    Arc::new(CertifiedKey::new(vec![public_key.into()], signer))
}

pub(super) fn create_client_config(key: &SigningKey) -> Arc<ClientConfig> {
    let provider = create_provider();
    let verifier = Arc::new(RawKeyVerifier(provider.signature_verification_algorithms));
    let resolver = AlwaysResolvesClientRawPublicKeys::new(create_certified_key(key));
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(verifier)
        .with_client_cert_resolver(Arc::new(resolver));
    config.enable_secret_extraction = true;
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

pub(super) fn create_server_config(key: &SigningKey) -> Arc<ServerConfig> {
    let provider = create_provider();
    let verifier = Arc::new(RawKeyVerifier(provider.signature_verification_algorithms));
    let resolver = AlwaysResolvesServerRawPublicKeys::new(create_certified_key(key));
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(resolver));
    config.enable_secret_extraction = true;
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

fn parse_public_key(certificate: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    let key = certificate.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

/// Returns the peer's key and the channel binding of a completed handshake.
pub(super) fn identify_peer<Side>(
    connection: &ConnectionCommon<Side>,
) -> io::Result<(PublicKey, [u8; 32])> {
    let identify = || {
        let certificate = connection.peer_certificates().and_then(<[_]>::first);
        let key = parse_public_key(certificate.ok_or(Error::NoCertificatesPresented)?)?;
        Ok((key, connection.export_keying_material([0; 32], CHANNEL_BINDING_LABEL, Some(&[]))?))
    };
    identify().map_err(io::Error::other::<Error>)
}

/// Checks that the peer holds the key that it presents. Whether that key is trusted is decided
/// above the link: the pool pins a server's key, and a server checks the hello.
#[derive(Debug)]
struct RawKeyVerifier(WebPkiSupportedAlgorithms);

/// The methods that rustls declares identically in both verifier traits.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &key[..].into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKeyVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_public_key(key).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for RawKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_public_key(key).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_methods!();
}
