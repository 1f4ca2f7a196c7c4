//! The tarn command and its launcher.
