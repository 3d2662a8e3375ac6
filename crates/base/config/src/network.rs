//! The networks on which servers have addresses.
//!
//! A server advertises one address, and its others follow from that by a rule. So the map needs no list of them.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};

/// The rule that leads from the address that a server advertises to its address on one network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Network {
    /// `advertised`: that very address.
    Advertised,
    /// As `-ib`, by which `oss1.site.org` is `oss1-ib.site.org`. It leaves numeric addresses as they are.
    Suffix(String),
    /// As `10.2.0.0/16`, by which `10.1.3.4` is `10.2.3.4`. It leaves names and IPv6 addresses as they are.
    Subnet { prefix: Ipv4Addr, bits: u32 },
}

impl Network {
    /// The `HOST:PORT` on this network of the server that advertises `address`.
    pub fn address(&self, address: &str) -> String {
        match (self, address.parse::<SocketAddr>()) {
            (_, Ok(numeric)) => self.socket(numeric).to_string(),
            (Self::Suffix(suffix), Err(_)) => {
                let (host, rest) =
                    address.split_at(address.find(['.', ':']).unwrap_or(address.len()));
                format!("{host}{suffix}{rest}")
            }
            (_, Err(_)) => address.into(),
        }
    }

    pub fn socket(&self, address: SocketAddr) -> SocketAddr {
        let mut moved = address;
        moved.set_ip(self.ip(address.ip()));
        moved
    }

    /// A wildcard is on every network.
    pub fn ip(&self, ip: IpAddr) -> IpAddr {
        match (self, ip) {
            (&Self::Subnet { prefix, bits }, IpAddr::V4(ip)) if !ip.is_unspecified() => {
                let host = Ipv4Addr::from_bits(u32::MAX >> bits);
                (prefix & !host | ip & host).into()
            }
            _ => ip,
        }
    }
}

impl TryFrom<String> for Network {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let subnet = text.split_once('/').and_then(|(prefix, bits)| {
            let bits = bits.parse().ok().filter(|it| (1..32).contains(it))?;
            Some(Self::Subnet { prefix: prefix.parse().ok()?, bits })
        });
        let is_suffix = text.starts_with(['-', '.'])
            && text.ends_with(|it: char| it.is_ascii_alphanumeric())
            && text.chars().all(|it| it.is_ascii_alphanumeric() || "-.".contains(it));
        match subnet {
            Some(subnet) => Ok(subnet),
            None if is_suffix => Ok(Self::Suffix(text)),
            None if text == "advertised" => Ok(Self::Advertised),
            None => Err(format!(
                "the network {text:?} is neither \"advertised\", nor a suffix of host names such as \"-ib\", \
                 nor an IPv4 subnet such as \"10.2.0.0/16\""
            )),
        }
    }
}

impl From<Network> for String {
    fn from(network: Network) -> Self {
        match network {
            Network::Advertised => "advertised".into(),
            Network::Suffix(suffix) => suffix,
            Network::Subnet { prefix, bits } => format!("{prefix}/{bits}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_rule_leads_to_the_address_on_its_network() {
        for (rule, advertised, expected) in [
            ("advertised", "oss1:7400", "oss1:7400"),
            ("-ib", "oss1:7400", "oss1-ib:7400"),
            ("-ib", "oss1.site.org:7400", "oss1-ib.site.org:7400"),
            (".hsn", "oss1.site.org:7400", "oss1.hsn.site.org:7400"),
            ("-ib", "10.1.3.4:7400", "10.1.3.4:7400"),
            ("10.2.0.0/16", "10.1.3.4:7400", "10.2.3.4:7400"),
            ("10.2.0.0/16", "0.0.0.0:7400", "0.0.0.0:7400"),
            ("10.2.0.0/16", "[fe80::1%2]:7400", "[fe80::1%2]:7400"),
        ] {
            let network = Network::try_from(rule.to_owned()).unwrap();
            assert_eq!(network.address(advertised), expected);
            assert_eq!(String::from(network), rule);
        }
    }

    #[test]
    fn nothing_else_is_a_network() {
        for text in ["", "-", "ib0", "-i b", "10.2.0.0", "10.2.0.0/0", "10.2.0.0/32", "fd00::/64"] {
            assert!(Network::try_from(text.to_owned()).is_err(), "{text}");
        }
    }
}
