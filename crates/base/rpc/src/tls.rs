//! Optional encryption, with no certificates to issue or renew.
//!
//! A server makes up a key when it starts, and a dialer takes any. TLS alone so proves nothing of
//! who is at the other end. The [handshake](crate::handshake) does: its proofs cover a value that
//! is unique to one TLS session, so they fail for anyone who sits between two.

use std::io;
use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};

use ring::rand::SystemRandom;
use ring::signature::Ed25519KeyPair;
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::ring::{cipher_suite, sign};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    ClientConfig, ConnectionCommon, DigitallySignedStruct, ServerConfig, SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::Stream;

/// Tells one TLS session from all others (RFC 9266).
pub type Binding = [u8; 32];

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
    #[allow(deprecated, reason = "it lacks post-quantum key exchange: docs/admin/security.md")]
    let ring = rustls::crypto::ring::default_provider();
    Arc::new(CryptoProvider { cipher_suites, ..ring })
});

static CONNECTOR: LazyLock<TlsConnector> = LazyLock::new(|| {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the cipher suite is of this version")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyKey))
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    Arc::new(config).into()
});

static ACCEPTOR: LazyLock<TlsAcceptor> = LazyLock::new(|| {
    let made_up = Ed25519KeyPair::generate_pkcs8(&SystemRandom::new());
    let made_up = made_up.expect("the kernel gives random bytes");
    let key = sign::any_eddsa_type(&made_up.as_ref().into()).expect("it is an Ed25519 key");
    let public = key.public_key().expect("it has a public half").to_vec();
    let key = Arc::new(CertifiedKey::new(vec![public.into()], key));
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the cipher suite is of this version")
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    config.send_tls13_tickets = 0;
    Arc::new(config).into()
});

pub async fn connect(plain: Box<dyn Stream>) -> io::Result<(Box<dyn Stream>, Binding)> {
    let stream = CONNECTOR.connect(Ipv4Addr::UNSPECIFIED.into(), plain).await?;
    let binding = binding(stream.get_ref().1)?;
    Ok((Box::new(TlsStream::from(stream)), binding))
}

pub async fn accept(plain: Box<dyn Stream>) -> io::Result<(Box<dyn Stream>, Binding)> {
    let stream = ACCEPTOR.accept(plain).await?;
    let binding = binding(stream.get_ref().1)?;
    Ok((Box::new(TlsStream::from(stream)), binding))
}

impl Stream for TlsStream<Box<dyn Stream>> {
    fn move_here(&mut self) -> io::Result<()> {
        self.get_mut().0.move_here()
    }
}

/// Whether TLS has refused a record, and so kept it from the frames' own checksums.
pub fn is_corruption(error: &io::Error) -> bool {
    use rustls::Error::{DecryptError, InvalidMessage};
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(cause, Some(DecryptError | InvalidMessage(_)))
}

fn binding<Side>(session: &ConnectionCommon<Side>) -> io::Result<Binding> {
    session
        .export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None)
        .map_err(io::Error::other)
}

#[derive(Debug)]
struct AnyKey;

impl ServerCertVerifier for AnyKey {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        key: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let algorithms = &PROVIDER.signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
