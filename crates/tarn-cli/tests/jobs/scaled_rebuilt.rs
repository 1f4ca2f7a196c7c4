//! The job `scaled` in another binary.

mod scaled;

fn main() -> std::process::ExitCode {
    scaled::main()
}
