//! Servers with an address on each of several networks.

use std::net::{IpAddr, Ipv4Addr, TcpStream};

use shoal_client::Client;
use shoal_config::{ClientConfig, Network};
use shoal_testkit::{TestCluster, cluster};
use tokio::net::TcpSocket;

use crate::security::{expect_service, reconfigure};

/// Another block of loopback addresses than the cluster's own.
fn network_beside(cluster: &TestCluster, number: u32) -> Network {
    let IpAddr::V4(own) = cluster.local().nodes()[0].address.ip() else { unreachable!() };
    Network::Subnet { prefix: Ipv4Addr::from_bits(own.to_bits() ^ number << 12), bits: 20 }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_passes_over_a_silent_network_and_a_refusing_one_for_a_servers_second_address() {
    let cluster = cluster!(object: 3);
    let [silent, refusing, second] = [1, 2, 3].map(|number| network_beside(&cluster, number));
    reconfigure(&cluster, |config| config.networks = vec![Network::Advertised, second.clone()]);
    // The kernel drops what comes to a listener whose backlog is full.
    let _black_holes = Vec::from_iter(cluster.local().nodes().iter().map(|node| {
        let (socket, address) = (TcpSocket::new_v4().unwrap(), silent.socket(node.address));
        socket.bind(address).unwrap();
        (socket.listen(0).unwrap(), TcpStream::connect(address).unwrap())
    }));

    let plain = ClientConfig::load(&cluster.config()).unwrap();
    let off_the_fabric = ClientConfig {
        networks: vec![silent, refusing],
        fallback_networks: vec![second],
        ..plain.clone()
    };
    expect_service(&Client::connect(&off_the_fabric).await.unwrap(), "/second").await;
    expect_service(&Client::connect(&plain).await.unwrap(), "/first").await;
}
