//! Memory with many parameters, and with many waiting points.
