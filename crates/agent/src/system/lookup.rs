//! Looks up hosts' names, also from a binary that is linked statically.
//!
//! The C library loads a module for each source of names, such as NIS or SSSD. Those belong to the host's own C library,
//! and can crash a static binary. So such a binary uses only what is built into it, and asks `getent` for the rest.
#![allow(unsafe_code)]

use std::ffi::{c_char, c_int};
use std::net::{IpAddr, ToSocketAddrs};
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::{fs, io};

unsafe extern "C" {
    fn __nss_configure_lookup(database: *const c_char, sources: *const c_char) -> c_int;
}

/// From glibc 2.34, which has them built in.
const BUILT_IN_SOURCES: [&str; 2] = ["files", "dns"];

/// Whom to ask, in this order.
#[derive(Debug, PartialEq)]
struct Route {
    /// The sources that this process may use, if it must be kept from the others.
    own_sources: Option<String>,
    asks_getent: bool,
}

impl Route {
    fn for_static_binary(switch_file: &str, has_built_in_sources: bool) -> Self {
        let line = switch_file.lines().find_map(|line| line.trim_start().strip_prefix("hosts:")).unwrap_or("files dns");
        let words = line.split('#').next().unwrap_or_default().split_whitespace();
        let (own, others): (Vec<_>, Vec<_>) =
            words.partition(|word| has_built_in_sources && BUILT_IN_SOURCES.contains(word));
        Self { own_sources: Some(own.join(" ")), asks_getent: !others.is_empty() }
    }
}

static ROUTE: LazyLock<Route> = LazyLock::new(|| {
    // SAFETY: the first two only read constants. The last runs before this module's first look-up, and no other code
    // in the process makes one.
    unsafe {
        let has_loader = libc::getauxval(libc::AT_BASE) != 0;
        if has_loader {
            return Route { own_sources: None, asks_getent: false };
        }
        let version = std::ffi::CStr::from_ptr(libc::gnu_get_libc_version()).to_string_lossy();
        let is_recent = version.split('.').nth(1).and_then(|minor| minor.parse::<u32>().ok()) >= Some(34);
        let route = Route::for_static_binary(&fs::read_to_string("/etc/nsswitch.conf").unwrap_or_default(), is_recent);
        if let Some(sources) = route.own_sources.as_ref().filter(|sources| !sources.is_empty()) {
            __nss_configure_lookup(c"hosts".as_ptr(), format!("{sources}\0").as_ptr().cast());
        }
        route
    }
});

/// The addresses of a name, or an address itself, in any order.
pub fn addresses_of(name: &str) -> io::Result<Vec<IpAddr>> {
    if let Ok(ip) = name.parse() {
        return Ok(vec![ip]);
    }
    if ROUTE.own_sources.as_deref() == Some("") {
        return ask_getent(name);
    }
    match (name, 0).to_socket_addrs() {
        Ok(found) => Ok(found.map(|address| address.ip()).collect()),
        Err(error) if ROUTE.asks_getent => ask_getent(name).map_err(|_| error),
        Err(error) => Err(error),
    }
}

fn ask_getent(name: &str) -> io::Result<Vec<IpAddr>> {
    let mut getent = Command::new("getent");
    getent.args(["ahosts", "--", name]).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
    let answer = super::spawn::start_helper(&mut getent).and_then(std::process::Child::wait_with_output);
    let answer = answer.map_err(|error| io::Error::other(format!("cannot run getent: {error}")))?;
    let text = String::from_utf8_lossy(&answer.stdout);
    let found: Vec<_> = text.lines().filter_map(|line| line.split_whitespace().next()?.parse().ok()).collect();
    if found.is_empty() { Err(io::Error::other("getent does not know it")) } else { Ok(found) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_static_binary_loads_no_module() {
        let route = |own: &str, asks_getent| Route { own_sources: Some(own.into()), asks_getent };
        let switch = "passwd: sss\n#hosts: nis\nhosts:  files mdns4_minimal [NOTFOUND=return] dns myhostname # nis\n";
        assert_eq!(Route::for_static_binary(switch, true), route("files dns", true));
        assert_eq!(Route::for_static_binary(switch, false), route("", true));
        assert_eq!(Route::for_static_binary("hosts: dns files", true), route("dns files", false));
        assert_eq!(Route::for_static_binary("", true), route("files dns", false));
    }

    #[test]
    fn getent_gives_addresses() {
        assert!(ask_getent("localhost").unwrap().iter().all(IpAddr::is_loopback));
    }
}
