//! Notes each library that compiled code closes, since the loader keeps no name of it.
//!
//! A solver is linked with this library before the C library, so its calls of `dlclose` come here first.
#![allow(unsafe_code)]

use std::sync::{Mutex, PoisonError};

use hashferry_control::Code;

static CLOSED: Mutex<Vec<Code>> = Mutex::new(Vec::new());

/// Those since the last call, as they were when they were closed.
pub fn take() -> Vec<Code> {
    std::mem::take(&mut CLOSED.lock().unwrap_or_else(PoisonError::into_inner))
}

#[cfg(all(target_env = "gnu", not(target_feature = "crt-static")))]
mod hook {
    use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
    use std::os::unix::ffi::OsStrExt;
    use std::path::Path;

    use super::{CLOSED, Code, PoisonError};

    /// The start of the loader's `link_map`.
    #[repr(C)]
    struct LinkMap {
        _address: usize,
        name: *const c_char,
    }

    #[unsafe(no_mangle)]
    unsafe extern "C" fn dlclose(handle: *mut c_void) -> c_int {
        let mut map: *const LinkMap = std::ptr::null();
        // SAFETY: the caller's handle is open, and so its map and that map's name are valid.
        let name = unsafe {
            (libc::dlinfo(handle, libc::RTLD_DI_LINKMAP, (&raw mut map).cast()) == 0)
                .then(|| CStr::from_ptr((*map).name))
        };
        if let Some(path) = name.and_then(|name| Path::new(OsStr::from_bytes(name.to_bytes())).canonicalize().ok()) {
            let (library, mut closed) = (Code::library(&path), CLOSED.lock().unwrap_or_else(PoisonError::into_inner));
            if !closed.contains(&library) {
                closed.push(library);
            }
        }
        // SAFETY: the next function of this name is the C library's, which has this type.
        unsafe {
            let next: Option<unsafe extern "C" fn(*mut c_void) -> c_int> =
                std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"dlclose".as_ptr()));
            next.map_or(0, |close| close(handle))
        }
    }
}
