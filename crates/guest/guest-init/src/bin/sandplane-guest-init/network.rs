//! The guest's network interfaces.

use std::ffi::CStr;
use std::io;
use std::net::Ipv4Addr;
use std::os::fd::AsFd;

use rustix::net::{AddressFamily, SocketType, socket};
use sandplane_guest_init::NetworkConfig;

use crate::kernel::call_ioctl;

const INTERFACE_NAME: &CStr = c"eth0";
/// The gateway has no IPv6, and an idle guest must send it no router solicitations.
const DISABLE_IPV6_PATH: &str = "/proc/sys/net/ipv6/conf/eth0/disable_ipv6";

enum InterfaceSetting {
    Address(Ipv4Addr),
    Netmask(Ipv4Addr),
    Mtu(u16),
    Up,
}

pub(crate) fn enable_loopback() -> io::Result<()> {
    apply_setting(c"lo", InterfaceSetting::Up)
}

pub(crate) fn configure_interface(config: NetworkConfig) -> io::Result<()> {
    use InterfaceSetting::{Address, Mtu, Netmask, Up};
    // A kernel without IPv6 lacks the file.
    std::fs::write(DISABLE_IPV6_PATH, "1").ok();
    for setting in [Address(config.address), Netmask(config.netmask), Mtu(config.mtu), Up] {
        apply_setting(INTERFACE_NAME, setting)?;
    }
    match add_default_route(config.gateway) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result,
    }
}

fn encode_address(address: Ipv4Addr) -> libc::sockaddr {
    let mut sa_data = [0; 14];
    sa_data[2..6].copy_from_slice(&address.octets().map(|byte| byte as libc::c_char));
    libc::sockaddr { sa_family: libc::AF_INET as libc::sa_family_t, sa_data }
}

fn apply_setting(interface_name: &CStr, setting: InterfaceSetting) -> io::Result<()> {
    // SAFETY: `ifreq` is plain data, for which zeros are valid.
    let mut argument: libc::ifreq = unsafe { std::mem::zeroed() };
    for (target, &byte) in argument.ifr_name.iter_mut().zip(interface_name.to_bytes()) {
        *target = byte as libc::c_char;
    }
    let value = &mut argument.ifr_ifru;
    let request = match setting {
        InterfaceSetting::Address(address) => {
            value.ifru_addr = encode_address(address);
            libc::SIOCSIFADDR
        }
        InterfaceSetting::Netmask(netmask) => {
            value.ifru_netmask = encode_address(netmask);
            libc::SIOCSIFNETMASK
        }
        InterfaceSetting::Mtu(mtu) => {
            value.ifru_mtu = mtu.into();
            libc::SIOCSIFMTU
        }
        InterfaceSetting::Up => {
            value.ifru_flags = libc::IFF_UP as libc::c_short;
            libc::SIOCSIFFLAGS
        }
    };
    let socket = socket(AddressFamily::INET, SocketType::DGRAM, None)?;
    // SAFETY: each of these requests reads one `ifreq`.
    unsafe { call_ioctl(socket.as_fd(), request as libc::Ioctl, &argument) }
}

fn add_default_route(gateway: Ipv4Addr) -> io::Result<()> {
    // SAFETY: `rtentry` is plain data, for which zeros are valid.
    let mut route: libc::rtentry = unsafe { std::mem::zeroed() };
    [route.rt_dst, route.rt_genmask] = [encode_address(Ipv4Addr::UNSPECIFIED); 2];
    (route.rt_gateway, route.rt_flags) =
        (encode_address(gateway), libc::RTF_UP | libc::RTF_GATEWAY);
    let socket = socket(AddressFamily::INET, SocketType::DGRAM, None)?;
    // SAFETY: the request reads one `rtentry`, whose device name is null.
    unsafe { call_ioctl(socket.as_fd(), libc::SIOCADDRT as libc::Ioctl, &route) }
}
