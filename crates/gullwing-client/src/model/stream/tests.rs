//! Properties of both ends of a stream.
