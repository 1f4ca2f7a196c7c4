# Sources read up to one horizon
