//! One type for each family of the kernel's requests, with one method for each request.

pub mod attributes;
pub mod bypass;
pub mod directories;
pub mod exports;
pub mod files;
pub mod flags;
pub mod locks;
pub mod lookup;
pub mod mappings;
pub mod names;
pub mod reads;
mod scans;
mod undelete;
pub mod writes;
pub mod xattrs;
